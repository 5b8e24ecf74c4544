# A restore took another cluster's history

**Found by** a drill with two lone servers that archived to one folder. `--before` restored 7 rows of 48, and `--at` gave the other cluster's rows. Both said "succeeded".

**Cause.** A restore asked every history for the moment, and took any one that had it. If the cluster's own was stopped or had a gap, another's won. Each cluster numbers its own procedures, so most ids exist in both.

**Fix.** The history is chosen first, without a look at the moment: the cluster's own if no other is claimed, or else the folder's only one, though never for `--before`. The reply names the history and the moment.
A first fix kept the search, and refused some of its results. It left two cases: a cluster that had never archived there, and a time before the cluster's own history.
The price is that a moment from before a blackout needs `--history`, and so does a new site once the folder has two histories.

**Tests.** `ArchiveTest.aMomentThatItsOwnHistoryLacksIsNotTakenFromAnotherCluster` and `aClusterThatNeverArchivedThereGuessesNoHistory`.
