# What a second reading found

## Problem

[The first reading](what-a-fresh-reading-found.md) covered the safety rules and Ratis. It left out Netty, file syncs and the
collectors' protocols, and left some wrong results as documented caveats. Splits, backups and TTL changes are also rare in the
random runs, so a fault there could hide.

## Faults

The guess was that splits and backups would hide a loss. They did not. Nearly every fault was at the edge of the system: a success
reply for something that was not done, because a library is lenient where the code took it to be strict.

| Fault | How it was shown | Remedy |
|---|---|---|
| The JDK's gzip stream drops whatever follows the last whole member | A body whose second member was cut short got a 204 | 400 if any byte is left over |
| HTTP gives a request without a length no body | Such a write got a 204, and its lines were never read | 400 |
| Another statement under a used `Idempotency-Key` got the first one's 200 | `ADD COLUMN y` "succeeded", and there was no `y` | The key is bound to the statement's text |
| A gateway whose clock was ahead refused live rows, and collectors drop a 400 | A documented caveat | It uses the clock that the leader witnesses |
| `9007199254740993.0` was inserted into a `BIGINT` as `9007199254740990` | By trying | Rounded from its digits |
| Signed and unsigned columns were compared as doubles | A documented caveat | Exact |
| A backup could be read by every user, unlike the folders that it copies | `ls` | It is its owner's alone |
| Netty sends chunks to an HTTP/1.0 client if told to | A raw socket | The reply ends with the connection |
| In an ASCII locale, as under cron, the JVM turns other characters of arguments into U+FFFD | `tallow sql "SELECT length('Büd')"` gave 4 | The launcher switches such a locale to UTF-8 |
| A refused connection is known by its message, which the C library translates | By reading. It would only delay a failover. Not tested. | The launcher asks for English |
| `ttl = '6M 2d'` kept two days and six minutes. Only a lone `6M` was refused. | By reading | Refused wherever it stands |
| An expired line made its table | By trying | It is refused first |
| A folder that existed was taken for a synced one, also after a kill or a failed sync | By reading. No test: the simulated disk makes folders durably. | Synced at the start, and removed after a failure |

## Options

For gzip, the first try compared the body's last four bytes with the last member's length. Its own test defeated it: a cut-off
header ends in `08 00 00 00`, and the test's line had eight bytes. Counting the bytes that the inflater left is exact.

A reused key could be refused instead. That needs the statement's digest in the stored result, and so a new format. The digest
cannot be of the parsed change either, since names resolve differently once the first try has taken effect. Mixing the text into
the key needs neither, and every 200 is then true.

## Can the tests fail?

Twenty-nine lines were taken out one at a time, and the nearest tests were run. Twenty-two were caught, among them one for each of
S1 to S15. The seven others:

| Taken out | Outcome |
|---|---|
| All three members must show their logs (S15) | Caught by `OldDiskGuardTest`. The test on real Ratis passes without it, since the term floor stops that vote first. |
| The sync of a split's links; leaving a journal file after a failed sync | New tests |
| A region with replayed rows counts as dirty. Without it a split right after a failover loses them. | New test |
| A split's check that its objects have not moved; a backup's check for a `TRUNCATE`; no expiry under a mark | New tests |

Some tests had been changed after they failed, and were judged again:

| Test | Verdict |
|---|---|
| `LogFaultsTest` starts a disk node again if its start failed | It excused any failure. Now only the injected one. |
| The set-ups of the disk tests | Their first versions were never committed, so nothing can be compared. The tests caught seven of nine lines taken out of the disk node; the other two are above. |
| The soak | Limits, period and quantities are the first version's, and it rightly leaves out the checker's own sockets. But measuring the live heap forces a collection, which also closes leaked files. They are now counted first. A slow leak of files that only the collector closes would still pass. |

A throw-away script also compared a cluster of real processes with a model: random overwrites and late rows, flushes, compactions,
splits, moves, truncations, renames, added tags, TTL changes, and backups restored and written to, with nodes killed or stalled in
some runs. None of some 118,000 answers was wrong. On a real full file system, writes got 503, queries went on, and a `DROP` cured it.

No scenario tested the promise about backups from the clients' record. `tallow check backup` now does, with no new rule: the restored
rows are recorded as the answer to a query that lasted as long as the backup. With the flush before the copy taken out, it reported
2,064 violations.

The changes for speed were read as they came. One fault was found, by asking what happens when a threshold is passed for another
reason: the pacing of large writes took any small write over 40 ms as their doing, and so would have starved them on a slow disk.

## Left as it is

- A client that closes its sending half gets no reply. Netty cannot tell it from one that has gone, whose query should stop.
- Ratis does not sync the folder of a new log file, so coordinators rely on ext4 or XFS doing so.
- A decimal literal in a comparison is a double, so `v = 9007199254740992.0` also matches the next integer.
- Telegraf has still not been run: neither Debian nor conda-forge packages it. Its two outputs were read instead, as was the
  remote write 1.0 specification. The one mismatch was a comment which said that a 415 makes version 2.0 fall back.
