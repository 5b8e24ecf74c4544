# A console that does not lie

**Problem.** With every storage node stalled, the console said "628 of 628 serving" in green. With its gateway stalled, it showed the last
good picture for ever. A failover was pushed out of its list by the moves that followed, and its time ended before any region served.

## Green

The first fault was not the console's. `system.regions` said `open` for as long as a lease was live, and a lease stays live when no other
node could take over. The `RegionsNotServing` alert read the same state, so it was silent in a total outage. Joining regions to nodes in the
browser would have mended neither the alert nor a tenant's view, which has no nodes. So the leader now reports `unavailable`.

The second was that only an error made a view stale, and a stall gives none. Each panel now belongs to a feed with its own timer, and staleness
is one CSS class that redefines the colours. The tests do not look for that class: they count the visible elements whose computed colour is green.
Feeds are separate because rates and running queries need no coordinator, and are most wanted when those are away.

## Failovers

| Option | Verdict |
|---|---|
| Filter the procedures' results | They expire after 15 minutes, have no cause, and end when regions are assigned, not when they serve |
| A list in the leader's memory | Lost with the leader, which is often on the host that failed |
| A replicated list of the last 1,000 | Chosen. It costs one more change in the entry that revokes, and one after the last region is confirmed. |

Only the last was built. A new leader does not know which regions came from an unfinished failover, so it waits for all that are opening.

## Series

| Option | Verdict |
|---|---|
| The memtable's count, or the largest object's | Free, but wrong when series come and go, or after a restart |
| Merge the keys in the objects' indexes | I expected this to work. An index has only each stripe's first and last key. |
| Scan for each series' latest time | Chosen. It is exact, reads the digest in place of old history, and is charged like any scan. |

A count is kept until its region changes. My first plan had no key for a table without tags, and so counted one series in each empty region.
The test against written series found that.

## An error after the first megabyte

The gateway appends the error and breaks the connection, which no program can mistake for success. But by the Streams standard, a stream that fails drops
what was not yet read, so a browser cannot rely on seeing that error. The console asks, by a header, for a reply that ends properly. Its JSON stays
incomplete all the same.

## Refreshing in place

Replacing a panel each second reset scrolling and selected text. `render` in `dom.js` patches the old nodes, and matches rows by key, so that a new first row
moves no other. It is 35 lines, and the console still needs no build step.
