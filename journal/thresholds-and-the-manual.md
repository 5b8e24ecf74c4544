# Thresholds that the manual leaves out

The manual had come to list every threshold of these mechanisms, and a newcomer could not find their purpose among the numbers. They change whenever a mechanism is tuned.
So the manual now gives each mechanism, its reason and the limits that a user can meet. This file keeps the exact rules as they stood before 0.5.0. The constants in the code are the current ones.

## Probes

The leader keeps one probe outstanding to each node, and the node holds it for a moment before it answers.
A storage node holds it for 100 ms, or up to 250 ms if its host has over four nodes or the cluster over 500. Coordinators hold it for 148 ms, and other nodes for 250 ms.

When an answer is 150 ms overdue, or as late as a third of the hosts are, the leader asks the other coordinators and one more node to ping the silent node. It picks observers on third hosts where it can.

## Waiting longer

These times scale with the setting `silence`, and the leader's own pauses do not count. The leader waits longer when it has reason to expect a pause:

| When | It waits |
|---|---|
| The host has paused before, for under 1.4 s | Twice the longest pause. That allowance halves every 30 s. |
| Over a third of the hosts answer late, or the leader was paused | Twice that delay, up to 5 s. That allowance halves every 3 s. |
| Most storage nodes are behind with their work | 5 s for one silent process |
| Most storage nodes are behind, or this node was | 20 s for a stuck main thread |

## Slowness

Gateways time their writes, storage nodes their log appends, and the leader its probes. An answer is **late** after 70 ms.
A late write may only have waited for other work, so the observer then pings that peer every 100 ms, and counts only pings and probes. An observer that is short of cores sends no pings.

The observer complains if both of these held over the last 6.4 s:

- At least 5 of those 100 ms periods had a late answer, spread over at least 2 s, and they were at least 7% of the periods sampled.
- That share is over four times that of its median peer. If most of its peers are late now and then, the share must be 70%.

A node is `slow` once observers on two hosts complain. If only the leader complains, the other coordinators ping the node for a second opinion.
A node that is late because it is busy, or because its host is short of cores, is neither slow nor cut off.

A host is slow when most of its nodes are, or nodes of two roles are, and most of those are not busy. If over a third of the hosts seem slow, none counts as slow.

Two more checks find slow disks:

- Coordinators time their own syncs, and so do disk nodes that are idle or have had a slow sync. A disk is slow when its syncs usually take over 100 ms, and four times as long as its peers'.
- A storage node whose appends are waiting times the round trip to its disk nodes. It is slow if none has been quick for 7 s, and they average over 200 ms.
  This does not count if either side is short of cores, or if over a third of the hosts see the same.

### Starved hosts

Each node reports how long its main thread ran, how long it waited for a core, how late it ran its timers, and how much of the cores the process used.
Waiting for a core excuses late answers only if the timers are 10 ms late on average. A host is `starved` when all of this holds for 3 s:

- **Requests suffer.** One of its main threads waits for a core a fifth of the time, and is either 40 ms late or idle for under a fifth.
- **Other hosts do better.** Its main threads wait longer than they run, and four times as long as on the median host, while most storage nodes keep up.
  For this comparison, each host's wait is multiplied by the share of cores that its nodes leave unused.
- **Tallow is not the cause.** Its nodes use at most 80% of its cores, and none has restarted in the last 30 s.

## The budget for moves

- The target must be **ready**: healthy, not behind with its work, on a host with cores to spare, and not opening regions after a failover or a start.
- A target takes up to 16 at a time, and at most one more than half of the regions that it has. A cold node thus fills as it warms up.
- The cluster runs 4 at a time for each ready node, and at least 32 if any node is ready. The heirs of one owner's regions count as at most 128.
- Nothing starts in the second after a failover, or while nodes return from a blackout.

## The door's limits

The `live` limit aims to keep requests quick. A request is **late** if it takes 40 ms longer than the quickest of its kind. Each late request lowers the limit by 1, and each timely one that had to wait raises it by 2.
A new gateway starts at 8, so it admits more as its code warms up.

When many tenants are behind, throughput matters more than delay, and nodes work more cheaply on several requests at once.
Each tenant has one queue of writes and one of queries. So the limit rises to 32 when four such queues have waited 0.24 s, and to 128 when eight have.

The `backlog` and `wide_query` lanes give way to live work. Their limits fall while they are full and a fifth of the live requests are late.
They keep one request under way for every eight live ones, up to 4. At their lowest, they run 4 requests for a sixteenth of the time.

After an outage, every collector has a backlog, and must not starve. So the `backlog` lane always admits one write of each tenant that has waited a second, or that waits at all while live requests are behind too.

## Background work

Background work slows down when the host is busy. A storage node measures that as **crowding**: the seconds that its main thread waits for a core, for each second that it runs.

| Work | On an idle host | At a crowding of 1 | From 2.5 on |
|---|---|---|---|
| Filling heirs, and warming the cache of a region that has opened | One read after another | A ninth of the time | A fiftieth of the time |
| Compactions | One after another | A quarter of the time that the main thread runs | A twenty-fifth of that time, and at least a hundredth of all time |

Flushes that are due only to the rows' age run in one second of four, from a crowding of 1.5 on. They are also spread out, to at most 1.5 times their usual rate, or 120 in each `flush-age`.

## CSV: a column of AM and PM

A separate column of `AM` and `PM` may be part of the time, or a value such as a shift. It completes the time if it is called `AM/PM`, `A/P` or the like, all hours are from 1 to 12, and the table has no such column.
It is a value if some hour is past 12, if it is a tag of the table, or if it would change no time. In other cases, give `--time Time,Shift` or `--types Shift=text`. The same goes for cells such as `PM UTC`.

## CSV: hints of a zone

| Place | What counts as a hint |
|---|---|
| The time's heading | An offset, a zone, a city or a country, as in `time_cet`. In brackets, any word that is no format, unit or interval, as in `Time (plant)`. |
| A title or a comment | Any mention of time, a clock or a zone that says more than UTC, a format or an interval. Also any text that is not in Latin letters. After `Time zone: UTC`, only another zone counts. |
| A column called `Time zone`, `tz` or the like | Anything but UTC. Under `tz`, numbers count only if all can be offsets. |
| A column called `zone` or `offset` | One cell such as `Eastern Standard Time` or `EST/EDT`, or all cells such as `Eastern`, `-0500` or `-5` |
| Any other column | All cells such as `Europe/Paris` or `+01:00`. Unless the column is a tag, also `CET`. |

"All cells" leaves out marks for no value, such as `NA`, `-999`, `unknown`, `?` and those of `--missing`.

## Cached minutes and last values

**Minutes** are cached for scans of 3 to 180 minutes with no filter on a field, if a series has at least 4 rows a minute. Below 15 rows a minute, that begins only at the second such scan.
Up to 128 rows before the range's first whole minute are kept with them.

A new row is simply added to its minute if it is the series' latest, or falls in a second that had no row. Any other row may have replaced an earlier one, so the scan computes the minutes again from there on.
Sums of doubles are thus added in an order that depends on earlier queries, and can differ in their last bits.

**Last values** are cached from 200 series or 128 blocks on. If a query ends at `now()`, series with later rows are read one by one, provided that they are fewer than one in 32.

## Stored minutes

The manifest records the range of time for which the stored minutes are valid. Expiry moves its start. A flush that stores no new minutes cuts the range off at its own earliest row.
That happens if no query has asked for them, if the flush has fewer rows than they do, or if it is under 64 KB. They are dropped an hour after the range's end.

## Masks

A mask must stay small. So if many rows match, it covers more than those, and the correction writes the others again:

| Condition | The mask covers | Written again |
|---|---|---|
| Tags equal to values, and a range of time | Just that | New values only |
| Other tests of tags | Each matching series, up to 16,384 in a region | New values only |
| Tests of fields, with up to 1,024 matches | Each matching row | New values only |
| More matches | Each series from its first match to its last | Also the other rows under the mask |
| More series | The range of time of all matches | Also the other rows under the mask |

Half a minute after their last correction, masked objects become due for compaction, a few at a time. That frees the hidden bytes, and a mask ends with the last object that it names.

## The log

**Writing.** The writer sends each entry to a quorum at once. Writes that arrive meanwhile share the next entry, up to 64 KB.
The spare replica gets entries in bulk, every 400 ms or 256 KB. It gets them at once if a write has waited four times as long as usual, which is 8 to 400 ms.
On a disk node, one thread reads the entries of all writers, syncs them together and replies. Another answers probes and the checks below, so those never wait for the disk.

**Checking ownership.** Before it answers a query, the owner needs two replicas to say that they still accept its entries. It asks two, and asks the others after four times the usual wait, which is 3 to 400 ms. Concurrent queries share a check.

## Slow and idle replicas

If all replicas are slow, another disk is unlikely to do better, so the writer rolls only after four time-outs in a row. With fewer than four hosts up, it rolls to as many replicas as it can get, and back when it can.
It checks an idle replica every 400 ms, and only one at a time once the log has been unused for 10 s.

**Replaying.** A disk node has an index of each region's records, so a new owner reads only those. It tries another replica after 8 to 100 ms of silence, depending on the usual delay.

## Starting hosts

Starting a JVM takes much processor time. So after a node restarts, its host counts as **starting** until it has had a fifth of its cores to spare for 2 s, and for 30 s at most. It gets no regions while it is busier than that.
While most storage nodes wait for a core longer than they run, only 8 regions go back at a time. And beside a cluster that serves, `tallow cluster up` starts only one node at a time for every 8 cores.

## Cuts

1. A node that is owed an answer pings its peer after 100 ms. If pings have lately been slow, it waits twice their time, up to 1 s.
2. If the peer stays silent, the node tries up to four other nodes as **relays**. A relayed call makes only one extra hop.
3. When one gets through, all calls to that peer use it, until a direct ping is answered again. Calls that were waiting are sent again, and writes are still stored once.

A node reports a cut that has lasted 3 s, or 12 s if most of its peers are late. The leader blames the host that the most cuts have in common.
While there is any cut, the leader also suggests disk nodes as relays, for nodes that have found no way through.

## The checker's load

Its load also aims at the further promises:

| Promise | What the load does |
|---|---|
| A write takes effect once, and never after its 503 | Reads the rows of overdue writes through another gateway, and corrects them |
| Rows merge, and may be late | Overwrites random subsets of three fields, and sends a tenth of its requests to old times |
| A query is whole | Checks scans and aggregates of all regions, amid flushes, compactions, moves, splits and drains |
| A statement under a key runs once | Repeats schema changes, `INSERT`s, `DELETE`s and `UPDATE`s that would fail or leave other rows if they ran twice |
| A materialized view equals its query | Sends late, repeated and deleted rows to a table with a short TTL |
| A change is all or nothing | Cancels some changes, and gives others an impossible second action |
| A line is stored under one version | Races writes against renames, drops, truncations and new tags, and looks for each line under both names |
| Every gateway follows a change at once | Uses a new table, column or `max_future` right away, through another gateway |
| A statement reads versions that were current together | Truncates two tables in turn under joins, subqueries and a slow `UNION`, and changes tables between the pages of a result |

## Calls between nodes

A node never drops admitted work. Instead, its callers limit what they send.

| Caller | May have under way |
|---|---|
| A gateway, to each storage node | 16 MiB of calls, each counting as 256 KiB to 2 MiB. One tenant's calls of one kind may take half. |
| A storage node, to its log | 16 MiB of entries |
| A storage node that reads logs | Four calls, each for up to 256 regions |

Further calls wait, and a request gets a 503 after 3.5 s in all. A region whose memory is full refuses writes until it has flushed. The gateway then asks again after 50 ms, and after twice as long each time.
