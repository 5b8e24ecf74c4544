# All up, with one copy of a log

**Found by** a model-run outside test of the operator's tools.

**How it showed.** After `copies` was raised from 1 to 3, every disk node was `up` for a second or two while the old log had one copy. The loss of that host then lost acknowledged rows.
The simulator showed a worse case: a storage node that was not restarted after the leader kept writing to one disk, with all of them `up`.

| Cause | Fix |
|---|---|
| Only a region's sole holder counted as `catching_up` | So does that of a segment, open or sealed (`LoneSegments`) |
| A segment's new disks were named first, and called themselves caught up until they had asked for their duties and fetched it | `restore_copies` has a lone segment copied before it names them |
| A writer learns the wanted number of copies only when it looks for disks | An open segment with one replica is misplaced, so its writer rolls |

**Cost.** `restore_copies` waits up to 30 s for those copies. No format changes.

**Left.** A disk whose copy fails is named all the same, and shows as `catching_up` only once it has tried again by itself. `cluster replace` looks only at regions.

**Test.** `LastCopyTest.onceAllAreUpWithMoreCopiesTheOldLogSurvivesItsDisk`. Four of its six cases failed before the fix.
