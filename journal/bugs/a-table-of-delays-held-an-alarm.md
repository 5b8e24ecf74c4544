# A table of delays held an alarm

**Found by** `HeldAlarmsTest`, after [the fix for baselines](an-alarm-resolved-as-its-row-aged-into-a-baseline.md). Its delay was then lowered from 1 s to 0, and is 1 s again.

**Showed.** With `time <= (SELECT now() - seconds * INTERVAL '1 second' FROM lag)`, a cool row ended its alarm five minutes late.

**Cause.** Every scan of a table without a time counted as a present value, with which the window might be compared. That included the subquery that computes the end, and the empty scan that confirms a table's version.

**Fix.** Those two do not count. A table that gives both the end and a value is scanned again for the value, and still keeps the end.

## The rest cannot be told apart

```sql
SELECT farm FROM other JOIN t USING (farm) WHERE time <= now() - INTERVAL '5 seconds'
GROUP BY 1, level HAVING last(x, time) < level - 20
```

Let `level` be 95, and let `t` have an old row of 50 and a new row of 95. The alarm fires until the new row is 5 s old.

| If `level` is | The alarm says | When the row is 5 s old |
|---|---|---|
| The present oil temperature | It has jumped above its baseline | The oil is still hot, and only time has passed. The alarm must be held. |
| The usual power | The power is too low, allowing 5 s for late rows | A row says that it has recovered. The alarm should end. |

The statement, the rows and the times of all writes are the same, so every rule does the same in both. A false resolution is the worse mistake, so both are held. The same pair can be written with later rows in the place of `other`.

| Option | Why not |
|---|---|
| Record when rows were written | The new row was written before the alarm's last sighting in both. |
| Add only rows that are dated after the last sighting to the early window | Not built. It does nothing for the pair above. Other turbines' rows would also lengthen a farm's baseline while the hot one's are withheld, and refute a true alarm. |
| Ignore a table of which only keys are read | Not built. `faulty EXCEPT SELECT ...` has its present state in the keys. |

A table that only supplies annotations cannot be told apart behind an inner join, since its keys decide a row: a list of the turbines that are faulty now is joined in the same way. Behind a `LEFT JOIN` it could, by tracing its columns through groups and limits. That was not built, since a mistake there resolves a true alarm.

**Tests.** `HeldAlarmsTest.aCoolRowEndsAnAlarmThatEndsEarlyAndReadsATableWithoutATime` and `aTableThatGivesTheEndAndThePresentValueKeepsThatEnd`. The pair is `aRiseOverABaselineIsHeld` and `aRecoveryFromUnderALimitEndsItsAlarm`, which is expected to fail.
