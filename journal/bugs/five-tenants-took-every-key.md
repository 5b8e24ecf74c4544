# Five tenants took every idempotency key

**Found** by a model-run outside test of tenants' isolation, as a lead, and shown in the simulator.

**Cause.** A database could have 10,000 keys and the cluster 50,000, with nothing kept for others. Their keyed `INSERT`s got 503 for as long as five stayed busy.

**Fix.** The cluster has room for 60,000, and no database may hold more than is left free. Whatever was accepted before still is.

**Cost.** The keys can take a fifth more of a coordinator's memory.

**Test.** `SharedKeysTest`.

**Again with nineteen.** Each leaves half of what it finds, so 19 busy databases left none. A key cannot be taken back, as a cursor can. So 10,000 more are divided evenly among all databases, and each may always use its part
(`noNumberOfTenantsLeavesNoneForTheLast`). That costs a sixth more memory, and somewhat more for 15 minutes after many databases were added.
