# As-of joins that 0.6.0 answered were refused or turned round

**Found by** the maintainers' review of new refusals, and by a model-run outside test of [the fix before](a-between-turned-an-as-of-join-around.md).

**Showed.** `p.time <= (SELECT ...) AND p.wind <= f.wind` was refused, and so was a subquery's bound beside a literal time. `p.time BETWEEN a AND b AND p.time >= f.repaired` gave the last row in place of the first.

**Cause.** The refusal covered any constant time beside a number, though 0.6.0 documented that the first inequality decides. A range's constant end counted as written first though a literal start stood before it.

**Fix.** A computed time that is written first decides. A literal time only filters. A literal end decides only if no start of any kind precedes it. Asking that of a computed end too changed two answers of 0.6.0, in a comparison of 585 joins.

**Cost.** `p.time >= '2020-01-01' AND p.time <= now() AND p.time >= since` looks forward, as in 0.6.0, and without its first filter it looks back. It is the same join as the `BETWEEN`, so no rule can leave both filters without effect.

**The refusal that stays.** In `p.wind > (SELECT ...) AND p.time <= (SELECT ...)`, each inequality alone is a join, and each is a mere filter beside a join. The order speaks for the first, and the time for the second. The text is the same for the next step of a power curve that was valid at a date, and for the last reading above a limit, so either answer is wrong for one of them.

**Partly taken back.** The answers then [depended on a constant's spelling](an-as-of-join-hung-on-a-spelling.md).

**Tests.** `AsOfBoundsTest.theNearestRowIsFound` and `aFilterByAValueThatDependsOnNoRowChangesNothing`.
