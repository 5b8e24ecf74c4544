# An emptied coordinator asked old addresses for its era

**Found** by the full test run, before any release had it.

**Cause.** An emptied coordinator waits for one peer's answer before it starts, so that it cannot block an acceptance. It asked only the addresses in `--coordinators`, and moved peers are followed only by a member that runs. After both peers had moved, it waited for good.

**Fix.** `EraNetwork` notes where each peer calls from, also before the member runs.

**Test.** `MovedCoordinatorsTest`.
