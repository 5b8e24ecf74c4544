# A join that repeated the range

**Found by.** A model-run outside test of the query fixes.

**Symptom.** An integral gave 200 for 4,800 if its prices repeated the range under gap filling, an as-of join or a rounding of both times, or repeated a subquery's start by the hour. A test of the tools got 2,000 for 2,400 from hourly prices that ended at `<= '23:00'`.

**Cause.** The repeat left the sample before the range without a partner. Three pieces of code each took it out of one shape of join.

**Fix.** `RepeatedRange` replaces them, and follows the partners' time through every kind of step. Totals stay as they were: a group that the range cuts is split, and a running sum keeps its condition. Gap filling, `lag` and `lead` get a range that reaches the nearest samples, from `WiderRange`. Other aggregates in the same query see the rows as they were written.

**Tried first.** Dropping the range below `lag` ran out of memory on 1.3 million rows. Keeping it within a cut group lost that hour's only price.

**Cost.** A join that cannot pass its times on reads the joined table's history, as it does without the repeat. With 1.3 million joined rows, one day took 0.2 to 0.8 s instead of under 0.1 s (single runs on a busy machine). A wider bound limits that.

**Test.** `HiddenTimesTest.anyJoinMayRepeatTheRange` and the three tests after it.
