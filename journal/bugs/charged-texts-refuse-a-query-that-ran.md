# Charged texts refused a query that ran

**Found by** a model-run outside test of [the charge for groups' texts](chosen-texts-killed-nodes.md). It is in no release.

**How it showed.** On a heap of 202 MB, `max` of a text for each of 600 series, 15,000 characters each, got a 400 for memory. 0.3.0 answered it.

**Cause.** The texts count, and once more for sending. Only a query of last values was then read in parts. A gateway also counted two bytes for every character.

**Fix.** `GroupParts` reads any refused scan whose groups keep texts in ranges of keys, and of times where those can part groups. It merges the parts as they come, since they can repeat groups.
A gateway counts what the texts take. The node's charge stays: without it, a larger query killed a storage node and its heir.

| Eight queries on a cluster of 4 GB, with texts of 15,000 characters | 0.3.0 | Now |
|---|---|---|
| 1,200 or 2,400 groups | All answered, in up to 1.1 s | The same answers, in up to 8.4 s |
| 4,000 | Seven answered, in up to 1 s | The same seven, in up to 18 s on a busy machine |
| 7,500 | The first killed two storage nodes | Seven answered |
| 10,000 | Not run | Seven refused for the gateway's memory |

**Cost.** The refused tries, each of which reads until its memory is full.

**Limit that stays.** The texts must fit in a gateway's memory for one statement, where 0.3.0 used whatever heap was free. With `--role all` that is a sixteenth of the heap.

**Tests.** `RefusedTextsTest`, and `LongTextGroupsTest` on real processes.

**Also left.** A tester of the fix found that such groups are still refused under an outer aggregate. `GroupParts.cut` cuts times only for plain groups, and a plan of whole series stops at one series.
No fix was tried, and it has no test yet.
