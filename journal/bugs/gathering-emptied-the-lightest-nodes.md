# Gathering a tenant emptied the nodes that then needed a refill

**Found** by an outside review of a run on 480 hosts. Of 2,995 moves that evened out the nodes, 1,569 refilled one that had just given regions to gather a tenant.

**Cause.** Among a tenant's equal shares, the planner took the one on the lightest node. That node then fell below the tolerance.

**Fix.** It first takes shares whose node stays within the tolerance, and among equals the one on the heaviest node. Forbidding the others would leave a tenant that once had the cluster to itself spread for good. The gain has not been measured on many hosts.

**Test.** `BalancingTest.aTenantLeavesANodeThatNeedsNoRefillIfItCan`.
