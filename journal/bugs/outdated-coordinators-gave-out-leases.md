# Outdated coordinators gave out leases

**Found** by a model-run outside test of the operator's tools. Three coordinators on older folders ran for 2 s before they stopped, and acknowledged rows were lost for good. In another run they ignored `accept-loss`.

**Cause.** Only a lone coordinator waited for a disk node's report, so the group used lease ids again. Its refused start also committed enough to pass for current the next time, so nothing was salvaged.

**Fix.** A leader that has followed no other since its start waits for a disk node too. With `accept-loss` it always salvages.

**Cost.** After all coordinators have restarted, their first answers wait for that report, which comes every 2 s.

**What stays.** If that first leader is replaced before any disk node reports, its successor does not wait.

**Test.** `OldCatalogGuardTest`.
