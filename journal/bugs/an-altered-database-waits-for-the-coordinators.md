# A database that was being altered waited for the coordinators

**Found** by reading, and shown in the simulator and on real processes: if all coordinators died between the mark and the commit of an `ALTER DATABASE`, its tables got 503 until they returned.

**Cause.** A change to `max_future`, a quota or the time-out was [pending on every table](options-that-a-gateway-had-not-heard-of.md) like a `DROP`. A marked region cannot tell whether it has committed, and asked for each request.

**Fix.** Such a change has a mark of its own, under which a region asks only for a write that the old and the new limits could judge differently. Each write says how far ahead its latest row is, how many rows it has,
and whether a limit has refused a line (`LimitUse`). The mark names the amounts that matter, and the rule that spares a change of fields does the rest. The region also takes requests of the next version, since that has the same table.

**Why S6 is as strong.** No line is stored or refused by the old limits once any client has seen the new. The rate, the number of queries and the time-out decide no row and no answer, only when a request is turned away.
Until the statement is acknowledged, a gateway that has not heard may still go by the old ones; a stop by the time-out is confirmed as before. After that every region refuses the old version, as before.

| Option | Why not |
|---|---|
| Serve under the old options when nobody answers | The region may only be cut off, from a leader that has committed |
| Commit without marks, and answer once all regions know | One gateway could store a line after another had refused its like |
| Tell gateways the pending options | One more version for each table, and a gateway that missed it would be stuck |

**Test.** `PendingLimitsTest` and `KnownWaitsTest.aDatabaseThatIsBeingAlteredServesWhileTheCoordinatorsAreAway`. The first caught a planted region that never asks.

**Left.** A write that the change decides has no right answer without the coordinators, and gets 503. Amounts are rounded up to a power of two, and rows stand for series, so some others do too.
A gateway that has missed a change which the regions know answers 503, as after any change.

**Cost.** Up to three more numbers in each batch, and a new mark in cluster version 4.
