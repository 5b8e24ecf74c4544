# A database that is being altered waits for the coordinators

**Found** by reading, and shown in the simulator: if all coordinators die between the mark and the commit of an `ALTER DATABASE`, a query of its tables gets 503 until they return. It is **open**.

**Cause.** A change to `max_future`, a quota or the time-out is [pending on every table](options-that-a-gateway-had-not-heard-of.md). A marked region cannot tell whether it has committed, and must ask. `ALTER TABLE` has the same wait, for one table.

| Option | Why not |
|---|---|
| Serve under the old options when nobody answers | The region may only be cut off, from a leader that has committed |
| Commit without marks, and answer once all regions know | Gateways would disagree after the commit. A region that is behind its gateway must ask too, so the wait would only be rarer. |
| Spare requests that both sets of options allow | Gateways judge by them, and would need to know of pending ones |

These were weighed, and none was built.

**Test.** `KnownWaitsTest.aDatabaseThatIsBeingAlteredServesWhileTheCoordinatorsAreAway`, which is expected to fail.
