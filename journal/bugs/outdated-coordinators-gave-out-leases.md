# Outdated coordinators gave out leases

**Found** by a model-run outside test of the operator's tools. Three coordinators on older folders ran for 2 s before they stopped, and acknowledged rows were lost for good. In another run they ignored `accept-loss`.

**Cause.** Only a lone coordinator waited for a disk node's report, so the group used lease ids again. Its refused start also committed enough to pass for current the next time, so nothing was salvaged.

**Fix.** A leader waits for a disk node too, unless its catalog has a coordinator's present life on record. With `accept-loss` it always salvages.

**Cost.** After all coordinators have restarted, their first answers wait for that report, which comes every 2 s.

**The first fix was not enough.** If that leader was replaced before any disk node had reported, its successor did not wait. A lone coordinator that restarted then did wait, but had committed enough to pass for current.
So each entry of an unconfirmed leader now carries the index at the start, as a hint, and the next leader goes on from that doubt. Any entry without the hint ends it.
A mark that had to be cleared would have outlived a leader of 0.5.0, whose stamps would then have stopped a sound cluster.

**Tests.** `OldCatalogGuardTest`, `OldFoldersTest`.
