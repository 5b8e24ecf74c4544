# A running restore missed a cancellation

**Found by** a tester of site changes. A site on 0.6.0 cancelled its hand-over while the other site copied, took writes and archived them. The restore still succeeded, and both sites served: 151 rows against 101.

**Cause.** The restore [read the old site's rounds](a-hand-over-from-0-6-0-was-refused.md) only before its copies. At its end it read only the outcome file, which 0.6.0 never writes. A forced cancellation without the folder was missed in the same way, at any version.

**Fix.** A restore by name records its hand-over's number. Before it serves, the history's last round must still show that hand-over.
At version 6 it also waits for a new round, since an old site that has stopped its archive would otherwise pass for one that still waits. That is the second of the two rounds which it used to await at its start, so the number of rounds awaited is the same.

**That fix threw a copy away.** A model-run outside test stopped the old site's uploads for 55 s as the copies ended. The wait for the last round gave up after 45 s, as the first wait does, and the restore was rolled back while neither site served.
The last wait now goes on until a round comes or the operator cancels the restore (`aRestoreThatHasItsRowsWaitsForTheOldSitesNextRound`).

**What stays open.** Both sites serve if 0.6.0 cancels after the checkpoint of the last round that the restore reads.

**Tried.** The restore waited for one more round and looked again. That stopped the cancellation of the test that is expected to fail. The same cancellation one round later passed unseen, and both sites served. It only added 10 s without writes to each move, so it was reverted.

**No restore can prevent it.**

1. The cancellation of 0.6.0 (`HandOverSite.Cancel` and `Reopen` there) depends only on that cluster's catalog. It reads nothing in the folder and calls no other site, and writes never wait for the folder. So nothing that the new site does can stop or delay it.
2. It writes nothing to the folder either. Its first trace there is the next round.
3. Take any restore that serves when nobody cancels, and let R be the last round that it reads in such a run. In a second run, the old site cancels just after R's checkpoint, and its next round lands after the restore's last read. The restore reads the same bytes in both runs, so it serves in both.

So a restore either has this gap, or never serves by the folder's evidence alone. The second choice means always demanding `--old-site-stopped`. That [was tried too](a-hand-over-from-0-6-0-was-refused.md): it refuses every move that follows the manual of 0.6.0, and the flag would not stop an operator from cancelling afterwards.
The gap is gone once the old site's leader runs this release, which records its cancellations at any cluster version.

**Test.** `HandOverTest.oneAmidTheCopiesStopsTheRestoreToo` and `aForcedCancellationWithoutTheFolderStopsARestoreOnceARoundShowsIt`. `aCancellationJustAfterTheLastRoundStopsTheRestore` is expected to fail.
The tester also showed that no test needed the second round, or the check that the hand-over is complete. `aRoundThatWasUnderWayAtTheCancellationProvesNothing` and `aLaterHandOverAtVersion6IsNotTakenBeforeItIsComplete` are for those.
