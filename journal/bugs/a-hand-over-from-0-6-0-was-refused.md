# A hand-over from 0.6.0 was refused

**Found** in a review of [the fix that caused it](a-restore-missed-a-cancellation-by-0-6-0.md). Every restore of `HISTORY@ROUND` from cluster version 6 failed, though the manual of 0.6.0 gives exactly those steps. The advice to leave out the round also dropped the check for a copy of the folder that lags.

**Cause.** That fix held that later rounds prove nothing, since the old site may be down, or cancel afterwards. But by that manual the old site runs until the new one serves, and it goes on making rounds. And a cancellation after the restore is beyond any rule, the refusal included: 0.6.0 reads no outcome.

**Fix.** The restore waits for the second round after the one that it has found. The first may have been under way already. If the second shows a complete hand-over, it has every write that was acknowledged before the request, and the restore takes it. If it shows none, the hand-over was cancelled.

| Option | Why not |
|---|---|
| Accept the name, as 0.6.0 does | It loses the writes since a cancellation in the last 10 s. |
| Always ask for a flag | A script that follows the manual of 0.6.0 breaks, where the answer can be known. |
| Take the round that was found first, once a later one confirms it | It may lie amid a second hand-over, and lack writes. |

**Cost.** Writes stop for 10 to 20 s longer in a hand-over at version 6.

**What cannot be known.** If the old site makes no round, the archive has the same bytes whether it was stopped after the hand-over, or cancelled, took writes and then stopped. After 45 s the restore is refused, and asks for `--old-site-stopped`. That keeps the check of the round.
A copy of the folder that lags shows a cancellation only once it has caught up, at any version.

**Test.** `EarlierArchiveTest` runs both cases against release 0.6.0. `HandOverTest` has them too, and the silent site.
