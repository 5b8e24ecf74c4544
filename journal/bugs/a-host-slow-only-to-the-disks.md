# A host that was slow only to the disks

**Seen once** on real processes: with 0.9 s of delay between the leader's host and the other disks, that host kept its regions, and some were blind for 22 s.
The simulator showed it on ten seeds of ten, for the leader's host and for another.

**Cause.** A node is slow on the word of two hosts, and no other host waits for this one on the slow links. The node itself compares each peer with its median peer, and most of those were the late disks.

**Fix.** A storage node reports the round trip to a quorum of its log's disks, and the leader compares hosts.

| Tried | Result |
|---|---|
| The median of five rounds | When all hosts were slow, the first to report stood out, and was emptied. |
| The quickest of three rounds, held for 3 s | With 10% loss everywhere, a node still stood out by chance. |
| The quickest of six, with a round every 2 s | It broke the bound on an idle node's messages, and six very slow rounds took too long. |
| **No quick round for 4 s, held for 3 s, timed only while appends wait** | Kept |

**Test.** `DoubtfulHostTest.aHostThatIsSlowOnlyToTheDisksIsEmptied`.

## A harmless query was banned

This was also seen once, after two storage nodes were killed in turn on a starved machine. A gateway cannot tell an operator's kill from the kernel's, so it now uses other evidence:
a statement that it has lately answered is banned at the third death, and not at the second. A query that turns deadly as its data grows can therefore kill one node more.
