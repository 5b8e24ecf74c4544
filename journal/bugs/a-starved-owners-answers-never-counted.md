# A starved owner's answers never counted

**Found** by the simulator, when other changes shifted its events. After a blackout, regions stayed closed on a host with a tenth of its core. The test failed for five seeds of ten.

**Cause.** The owner took over 2 s for each answer. The time-out of its orders grew only while it answered probes on time, so every reply was thrown away. Nor did the leader get the report of its cores, on which moving its regions depends.

**Fix.** Orders to a node that runs but is behind get a longer time-out, which grows. A restarted owner whose answer is 2 s overdue counts as short of cores. The first alone left four seeds failing, the second alone five, and both together none.

**Test.** `RestlessHostsTest.afterABlackoutRegionsLeaveAHostThatIsTooSlowToOpenThem`.
