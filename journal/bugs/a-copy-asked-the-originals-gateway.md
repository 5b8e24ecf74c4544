# A copy of the coordinators asked the original's gateway

**Found** by the simulator's check of stamps, in 4 of 40 seeds: a storage node logged a stamp that the cluster had not committed.

**Cause.** A correction or a block keeps its gateway's address in its procedure. A copy forgot the addresses of all nodes, but not that one, and asked whether the client still waited. That had been harmless. Now the question carried the copy's stamp into the original.

**Fix.** While a gateway's address is forgotten, the leader asks only gateways that have called it since. Any other statement is rolled back, as if its gateway had not answered.

**Test.** `SimulationTest.theyHoldForSqlUnderUnevenFaultsToo`.
