# A baseline moved during the hold, and cool rows ended no weighted alarm

**Found by** a model-run outside test of [the fix before](an-alarm-resolved-as-its-row-aged-into-a-baseline.md).

## A true alarm resolved

**Showed.** An alert compared the present with a baseline, and its present side ended at `now()` by an as-of join, gap filling's arguments or `HAVING`. It resolved with no new row.

**Cause.** The second look took the time that had passed off the end of every scan, as if that end had moved. These ends do not move, so they seemed ever earlier, until the baseline looked like the latest window.

| Option | Verdict |
|---|---|
| Subtract only if a scan ends at a moved end | Not built. The two meet by chance once in each hold. |
| Keep the scans' ends from the run that found the row | Not built. That run does not know which scans only compute a bound. |
| **Survey first, with no early end moved** | Chosen. A scan's end then needs no correction. |

**Cost.** A second look at a query with an end before `now()` always takes two queries. Before, that depended on the order of its windows.

**Test.** `HeldAlarmsTest.aBaselineKeepsItsEndBesideAnotherThatStays`.

## Cool rows ended no time-weighted alarm

**Showed.** With a time-weighted aggregate or gap filling, and the window that the manual advises, an alarm ended five minutes late.

**Cause.** The fix before wrote a moved end as `time <= later AND (time > end OR test)`. Those functions take their range only from plain bounds, and a second look that fails refutes nothing.

**Fix.** A plain comparison of a time moves as a plain bound again. Other tests keep the longer form.

**Test.** `HeldAlarmsTest.coolRowsEndAnAlarmThatTakesItsRangeFromTheWindow`.
