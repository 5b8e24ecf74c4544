# Refused lines made tables and columns

**Found by** a model-run outside test of the clients.

**Showed.** Lines that were refused by `max_series`, or for an integer that a double cannot hold, still made their tables, fields and tags.

**Cause.** A line asked for what it lacked before those checks, which ran only when it was encoded.

**Fix.** They run before it asks. New series that wait for a column count against the quota within their request (`AwaitedSeries`). A Prometheus series asks for
nothing if all its times are refused.

**Left.** The room is not held between requests. If another takes the last of it while the column is being made, the line is refused and its column stays.

**Test.** `WriterTest.aLineWithAnInexactIntegerMakesNoColumn` and `aLinePastTheSeriesQuotaMakesNoTableOrColumn`.

**Cost.** A second look at each line that lacks a column.
