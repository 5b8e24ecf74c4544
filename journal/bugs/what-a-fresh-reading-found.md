# What a fresh reading found

## Problem

The simulator and the promise checker passed. But the simulator replaces Ratis, threads and files, and both use small rows and
small schemas. So the code was read once more against S1 to S15, and against the source of Ratis 3.3.0, asking of each limit what
happens just past it.

## Faults

None was in the protocols. The three worst were a size or a format that one module assumed and another did not keep.

| Fault | How it was shown | Remedy |
|---|---|---|
| Ratis refuses an entry over 16 MB, and the leader proposed it for ever | Ten writes at once, each making five tables of 4,000 long column names. A lone coordinator committed nothing more. | Entries travel in parts |
| A flush ended an object only every 4,096 rows of a series, and the store refuses one over 64 MB | Twelve writes at once of 450 strings of 60 KB made an object of 203 MB. The region could never flush again. | An object can end at any row |
| A lone coordinator did not start after a torn write | Zeros over part of its last entry. Ratis forgives only a file that ends early, and writes zeros ahead. | See below |
| Two `ALTER DATABASE`s at once undid each other | By reading: each sent all options, as its gateway knew them | It sends only those that it names |
| `ttl = '1 year'` kept 360 days, and `'6M'` six minutes | By reading: these are PostgreSQL's rules for intervals | Months and years round up, and `M` is refused |
| A write was authorized only at its head | Its database was dropped and made again before the body came, and the rows went into the new one | It is authorized at each plan |
| A node's folder could be read by every user | `ls` | A new one is its owner's alone |

## Options

For large entries, raising Ratis's limit only moves the fault, and its write buffer must be as large. Closing an entry by its bytes
would need each change's size before it is encoded, and cannot help when one step is too large. Parts keep S1 with no change above
the consensus interface. Their price is that no snapshot can begin between two of them.

For the torn write, the policy that groups use, to cut the log at its first flaw, would let one flipped bit silently roll a lone
coordinator back. Disk nodes would then delete the regions that it had forgotten. So the log is cut only if its open file does not
end in a whole entry. Only the chosen options were built.

## Can the tests fail?

Each rule was taken out by a small change, and the nearest tests were run. Most were caught by a test of their own. Four were not:
the deadline on a release (S4), a region that is ahead (S5, which the random runs do catch), the epoch and index of a confirmation
(S7), and the placement in a manifest's commit (S14). Each has a test now, listed in [the architecture](../../docs/internals/architecture.md).

## Three that were mended later

**One wrong clock deleted rows.** In `WrongClockTest`, a storage node a year ahead lost live rows, and so did a leader a year ahead
when a TTL was raised. The first idea was the earlier of the node's and the leader's clocks. But the leader shares its host, and so
its clock, with a storage node. So the leader first limits its own time by what another host reports (`ConfirmedClock`). The price
is that a leader which is behind delays expiry everywhere, and can show rows again that had expired but were still stored.

**A name that matched only by ignoring case** was resolved in the gateway's mirror, which might not yet know a table with the exact
name. A region vouches for its own table's version, but knows nothing of other tables. Falling back to the mirror while the
coordinators are away would bring the fault back just when the mirror lags most. So such a statement always asks them, and
without them fails and says to quote the name. Exact names cost what they did. The extra round was not measured.

**`rp=` was ignored,** so rows meant for two retention policies overwrote each other. It is refused now, except for the names of the
default policy, and the empty value that real clients send.

## Left as it is

- A gateway whose clock is ahead stamps lines that have no time by it. That it also refused live rows was mended after
  [a second reading](what-a-second-reading-found.md).
- A cluster on one host has one clock, and trusts it.
