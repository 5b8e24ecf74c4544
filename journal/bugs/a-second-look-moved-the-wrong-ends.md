# A second look moved the wrong ends

**Found** by a model-run outside test: an alarm on a rise over the minute before resolved with no new row. And cool rows ended none whose window was in a `FILTER`, an `OR` or a `NOT`.

**Cause.** The [second look](../when-an-alarm-ends.md) moved every end of the last minute, but only in the top-level conditions of `WHERE` and `ON`.

**Fix.** An end that another window follows stays, and those three forms are searched. Still open: an end in a subquery, a difference or a local time, or over a minute ago. Such alarms resolve five minutes late. Moving older ends would break a comparison of a past window with a `last()` that has none.

**Test.** `HeldAlarmsTest.aWindowThatIsComparedWithALaterOneKeepsItsEnd` and `aCoolRowEndsAnAlarm…`.
