# Five tenants took every idempotency key

**Found** by a model-run outside test of tenants' isolation, as a lead, and shown in the simulator.

**Cause.** A database could have 10,000 keys and the cluster 50,000, with nothing kept for others. Their keyed `INSERT`s got 503 for as long as five stayed busy.

**Fix.** The cluster has room for 60,000, and no database may hold more than is left free. Whatever was accepted before still is.

**Cost.** The keys can take a fifth more of a coordinator's memory.

**Test.** `SharedKeysTest`.
