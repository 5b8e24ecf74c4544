# A running restore missed a cancellation

**Found by** a tester of site changes. A site on 0.6.0 cancelled its hand-over while the other site copied, took writes and archived them. The restore still succeeded, and both sites served: 151 rows against 101.

**Cause.** The restore [read the old site's rounds](a-hand-over-from-0-6-0-was-refused.md) only before its copies. At its end it read only the outcome file, which 0.6.0 never writes. A forced cancellation without the folder was missed in the same way, at any version.

**Fix.** A restore by name records its hand-over's number. Before it serves, the history's last round must still show that hand-over.
At version 6 it also waits for a new round, since an old site that has stopped its archive would otherwise pass for one that still waits. That is the second of the two rounds which it used to await at its start, so the number of rounds awaited is the same.

**What cannot be known.** A cancellation by 0.6.0 after the checkpoint of that last round leaves the folder with the same bytes as none, and 0.6.0 reads nothing that the new site could write. Any further wait has the same gap at its end.

**Test.** `HandOverTest.oneAmidTheCopiesStopsTheRestoreToo` and `aForcedCancellationWithoutTheFolderStopsARestoreOnceARoundShowsIt`. `aCancellationJustAfterTheLastRoundStopsTheRestore` is expected to fail.
The tester also showed that no test needed the second round, or the check that the hand-over is complete. `aRoundThatWasUnderWayAtTheCancellationProvesNothing` and `aLaterHandOverAtVersion6IsNotTakenBeforeItIsComplete` are for those.
