# An accepted loss overlooked new disk nodes

**Found** by a model-run outside test of the operator's tools. The older folders were from before a drain onto new disk nodes. After `accept-loss`, one table gave only 503s and another looked empty, though all objects were there.
With a disk node down, storage nodes also acknowledged writes throughout the 30 s of waiting for it, and those were lost.

**Cause.** The survey began at the first disk node's call, and asked only those in the catalog. A log that had left its old replicas was also sealed at their trim mark, which the survey did not see, so regions waited for entries that were gone.
And leases were revoked only after the survey.

**Fix.** The leader gives all disk nodes 5 s to call, and waits for each caller to register. A disk node's stock counts its trim mark. Each survey fences the logs that it finds.

**Cost.** `accept-loss` takes 5 s longer. Writes that were acknowledged before its first survey are still among the accepted losses.

**Test.** `SalvageTest`.
