# A voter that was half refilled

A reader of the safety rules asked whether a voter with an empty disk is still empty after it has taken some entries. The code said no: a voter was empty only while its log had no entry.

That left a way to lose a committed change. A, B and C commit it without D, and A and B are destroyed. B returns, and takes the first entries from C.
C then falls silent, and B restarts, which makes it forget what C had told it. A, B and D now elect a leader that lacks the change. A new case of `ArbiterTest` elected one.

`FourVotersModel` could not have found it, since only one of its members forgets, and a follower there takes a whole log at once. That is still so.

| Option | Result |
|---|---|
| Store the best log that the peers have reported | Not built. It needs a sync after answers, and rules for when to drop the record. |
| Count a voter as empty until it records that the arbiter has joined, and delay that record | Not built. The record also decides which rules are in force. |
| **A file from a start with no entries until the voter is admitted** | Chosen. It is written once in a disk's life. |
