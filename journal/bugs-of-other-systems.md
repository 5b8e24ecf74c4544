# Bugs of other systems, as tests

Other databases that move regions by procedures have published their bugs. Each of these is a test of Tallow, in `KnownBugsTest` unless another is named.

| Bug | Scenario | Test |
|---|---|---|
| HBASE-20173 | The owner dies at each step of each change | `EveryStepTest` |
| HBASE-20634 | A move and a drop start just after the node is declared dead | |
| HBASE-28522 | A change is frozen for good, and a node dies | |
| HBASE-20893 | A move's source dies with unflushed rows | |
| HBASE-21811, GreptimeDB 6162 | Messages of earlier attempts come late and twice | |
| HBASE-22365 | The source dies as the target opens | |
| HBASE-28690 | A deposed leader wakes with replies queued | |
| HBASE-28366 | Requests arrive from a node's previous life | |
| GreptimeDB 2289, HBASE-29797 | A fenced owner wakes with orders queued, and flushes | |
| HBASE-2312 | A node stalls while its log rolls | |
| GreptimeDB 1762 | The owner dies before its first heartbeat | |
| GreptimeDB 4161 | A failover's targets die in turn | |
| HBASE-24117, HBASE-22263 | Leaders come and go during one failover | |
| GreptimeDB 6500 | Idle regions reopen after their logs are trimmed | |
| GreptimeDB 5792 | Option and column changes are mixed | |
| YugabyteDB 6634 | Nodes are cut off for minutes during a change | |
| HBASE-21050 | A lock outlives its procedure after a restart | `EveryStepTest`, `SchedulingTest` |
| HBASE-21254 | One parked procedure pins 100,000 later ones | `ExecutorTest` |
| HBASE-28210 | The log is cut among parallel children | `ExecutorTest` |
| IoTDB 15417 | A snapshot differs from a replay | The simulator's `REPLICAS_AGREE` |
| HBASE-29251 | The leader's disk fails | `RatisConsensusTest` |
| GreptimeDB 5248 | Alters are partly valid | `SchemaEditorTest` |
