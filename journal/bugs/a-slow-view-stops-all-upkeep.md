# A slow view stops all upkeep

**Found by** a model-run outside test of the limits.

**Symptom.** One tenant's materialized view took milliseconds a row. No other view filled, even after its drop. Its regions could not flush, so the logs filled the disks and all writes stopped.

**Cause.** A view's step was bounded by rows and not by time. It held the node's one place for compaction, its region's turn, and the threads that flushes use.

**Fix.** After 2 s a step gives up the place to other databases, and stops for a pressing flush, for anything else that waits for its region, and for its view's drop (`RollupStep`).
A step that was stopped is smaller the next time, so the view still gets on. Each database's steps are a tenant of their own on the workers.
A time limit on steps was considered and dropped: one bucket cannot be cut by time, so a slow one would never have been stored.

**Test.** `SlowViewTest`.
