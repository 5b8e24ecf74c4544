# A query that waited for credit, and then waited again

**Found by** `PatienceTest`, when a change to writes shifted its timing.

**How it showed.** A query of a region whose owner reached no disks had no reply after 4 s.

**Cause.** A scan tells its owner how much patience is left. It was built before it waited for credit, so after a wait of 1.2 s the owner still held it for 3.5 s.

**Fix.** The scan is built when it is sent. The first guess was that rounding to milliseconds caused one more try, which a trace ruled out.

**Test.** `PatienceTest.aQueryWaitsOnlyBrieflyForARegionThatNobodyCanFailOver`, unchanged.
