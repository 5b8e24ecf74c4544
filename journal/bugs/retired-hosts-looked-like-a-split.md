# Retired hosts looked like a split to each new leader

**Found** by an outside test, in which a failover took up to 30.5 s.

**Cause.** To a new leader, every host that is off falls silent at once. With enough of them, one more silent node was spared for 30 s as part of a split. The waits after a blackout also counted drained nodes.

**Fix.** A host counts toward a split only if it owns regions, or this leader has heard it and it is not drained. A split is waited out for 25 s, which leaves the failover 5 s of the promised 30. A shorter wait would fail over in the splits of 20 s that the cluster now rides out.

**Test.** `StandingConditionsTest`.
