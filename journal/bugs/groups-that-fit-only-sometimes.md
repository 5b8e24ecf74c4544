# Groups that fit in memory only sometimes

**Found** by a benchmark. On a heap of 300 MB, about one try in 50 of a query with 34,000 groups got error 54000. **It is still open.**

**A cause.** One reservation holds a scan's answer and the pages that its workers are reading. Workers that end together hold more pages beside the whole answer than workers that end one by one.
With three workers, one query needed 4.0 MB of memory in turn, and 4.3 MB side by side. The benchmark's own case was not run again.

**Not chosen.** A second try with one worker. `Scanner` cannot tell such a query from one that will never fit, so each of those would be read twice before its refusal.
Letting the answer wait for the others' pages would be right, but a collector cannot pause where it charges.

**Test.** `ManyGroupsTest` is expected to fail.
