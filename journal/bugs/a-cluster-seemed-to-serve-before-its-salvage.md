# A cluster seemed to serve before its salvage

**Found** by a model-run outside test of the operator's tools. With `accept-loss`, `cluster up` succeeded, and the next writes were acknowledged and lost.

**Cause.** Logs are fenced when the first disk node reports. Until then, owners under lost orders took writes, while the leader listed the older catalog's regions as open.

**Fix.** Until the salvage has committed, the leader lists no region as open, and gives no empty listing. `cluster up` therefore waits.

**Rejected.** Refusing every listing would have broken `cluster status`, which shows the disk nodes that the leader waits for.

**Limit.** Storage nodes need no coordinator to take writes. Those that they take before the fence belong to the lost history.

**Test.** `SalvageTest.aWriteIsSafeOnceAllRegionsAreListedAsOpen`.
