# The loss of an arbiter's rack stopped failovers

**Found by** a model-run outside test of hosts and racks. A running cluster with an arbiter was given three rack labels, and reported no risk. Once the rack with two voters was lost, its regions took no write.

**Cause.** Decisions take three of four voters, and an arbiter that has joined never leaves. No placement of four voters in three racks survives every rack. `RackRisks` looked only at coordinators.

**Fix, in part.** `RackRisks` counts an arbiter that votes, and the status also names one on a coordinator's host.

**Open.** The loss of that rack or host still stops failovers. [Taking the vote away](../taking-the-arbiters-vote-away.md) was tried and undone.

**Tests.** `RackRisksTest`. `ArbiterTest.electsWithoutARackThatTheArbiterHasComeToShare` is expected to fail.
