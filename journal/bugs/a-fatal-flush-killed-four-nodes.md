# A fatal flush killed four nodes

**Found** by a model's review of tests that had been loosened. When the hold on a flush was cut to 16 s, so that chance crashes stop no writes, its test went from three deaths in a minute to four.

**Cause.** Only a flush of inherited rows was announced to the leader, so the first owner's death was never counted.

**Fix.** Every background flush is announced. The holds are unchanged, and so is the test of chance crashes.

**Cost.** One more call to the leader for each flush. A flush is now held for over a minute after three deaths in it, where it took four.

**Left.** A new leader forgot the count, until [it was replicated](a-new-leader-forgot-fatal-work.md).

**Test.** `FatalWorkTest.aFlushOfInheritedRowsThatKillsItsOwnerIsTriedEverMoreSeldom` asks for three deaths again.
