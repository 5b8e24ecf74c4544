# A cancellation made two sites serve, and `forget` stopped a live archive

**Found by** an outside test. `hand-over --cancel` succeeded after the new site had taken writes. A rehearsal's `forget` stopped the real site's archive.

**Cause.** Neither looked at what the other site had done.

**Fix.** A cancellation and a restore under the original's name each write their outcome to one file, where only the first write counts. Looking at claims would not do: a plain restore has none, and an attach gives its own up. A cluster whose history was forgotten claims it again, which needs no guess about whether it is alive.

**Test.** `HandOverTest`, for both orders and for a folder that is away; `ArchiveTest.anotherClustersClaimStopsPruningAndForgettingItWhileItRunsChangesNothing`.

**A second outside test** found three ways round the file. A cancellation before the end did not read it, though any round without writes can be taken over. `--force` did not write it. A leader without the mount wrote it, and an attach's claim, into the bare mount point. Each now has its case in `HandOverTest`.
