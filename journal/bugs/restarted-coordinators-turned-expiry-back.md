# Restarted coordinators showed expired rows, if half of the clocks that they heard were slow

**Found** by reading, and repeated in the simulator.

**Cause.** Between two clocks, a leader goes by the earlier, unless the cluster has already reached a later time. Only coordinators remembered that time.

**Fix.** Storage nodes answer each probe with the time by which they hide rows, and the leader does not go back behind it unless the later clock does too.

If every node restarts, and the hosts that return are evenly divided, nothing tells a slow clock from a fast one. The earlier still counts then, since it deletes no live row.

**Test.** `ExpiryBoundariesTest.restartedCoordinatorsShowNoExpiredRowWhileHalfTheClocksAreSlow`.
