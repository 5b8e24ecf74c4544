# A slow owner spared sealed buckets

**Found** by a model-run outside test of hosts' faults. A `DELETE` of a series left five of its buckets in a view, while the owner's clock was six hours behind.

**Cause.** `Erasure` took the owner's clock for the edge between sealed buckets and live rows.

**Fix.** The edge is never earlier than the stored seal. A `DELETE` whose rows the gateway lists still goes by the gateway's clock.

**Test.** `ExpiryBoundariesTest.aDeleteOnASlowOwnerRemovesAllSealedBuckets`.
