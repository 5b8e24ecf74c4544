# A launcher ran a build that was gone

**Found** by reading. It concerns only checkouts, when several commands start at once after a change to the source.

**Cause.** `bin/tallow` saw the mark of the last build, and another command then removed it to build anew. `find` failed for want of the mark, and its empty output counted as "nothing is newer".

**Fix.** It looks for the mark after the comparison.

**Test.** `LauncherTest`, which failed before the fix.
