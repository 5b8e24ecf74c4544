# Late changes before version 5

**Found** by a model's reading of the [tickets](../tickets-for-schema-changes.md). In the simulator at cluster version 4, a delayed `TRUNCATE` removed later rows, and a late copy of its creation brought a dropped token back.

**Cause.** Tickets and spent keys were additions of version 5, so an upgraded cluster lacked them until an operator turned that on.

**Fix.** Before version 5 they travel as hints. The gateway gets its ticket in the reply to an empty `CheckVersions`, which every release answers. A spent key is a hint on the Raft entry.

**Rejected.** Sending the fields of version 5 once the leader is known to take them. A gateway also asks followers, and one of 0.4.0 would fail the request.

**Cost.** One more round trip for each change before version 5. A key that is used again after its result has expired is refused from the upgrade on.

**What no release can change.** A request is unguarded while its gateway or the leader still runs 0.4.0 or 0.5.0. Such a gateway sends nothing that tells a request's age, and such a leader checks nothing.

**Tests.** `LateChangeTest` and `LateCommandTest` now run at versions 4 and 5.
