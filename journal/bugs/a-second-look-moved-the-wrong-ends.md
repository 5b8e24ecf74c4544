# A second look moved the wrong ends

**Found** by a model-run outside test: an alarm on a rise over the minute before resolved with no new row. And cool rows ended none whose window was in a `FILTER`, an `OR` or a `NOT`.

**Cause.** The [second look](../when-an-alarm-ends.md) moved every end of the last minute, but only in the top-level conditions of `WHERE` and `ON`.

**Fix.** An end that another window follows stays, and those three forms are searched. That left out an end in a subquery, a difference or a local time, or over a minute ago, whose alarms resolved five minutes late. The binder now [finds an end by trying times](../when-an-alarm-ends.md#finding-a-windows-end).

**Test.** `HeldAlarmsTest.aWindowThatIsComparedWithALaterOneKeepsItsEnd` and `aCoolRowEndsAnAlarm…`.
