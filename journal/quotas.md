# Counting quotas at the gateway

**Problem.** A tenant that puts a timestamp in a tag makes a series for each row, and fills the storage nodes' memory.

| Option | Verdict |
|---|---|
| Each region refuses new series past its share | Farms are uneven, so shares are wrong; and a batch is opaque, so its known series would be refused too |
| Storage nodes report counts, and the coordinator sums them | Exact but late, more traffic for the leader, and of no use while it is away |
| Each gateway keeps the series keys that it has seen in the last hour | Chosen. It acts on single rows, needs no message, and its memory is bounded by the quota. |

Only the last was built. It counts active series, which is what costs memory, and not all series ever stored. Its weakness is
that a tenant with three gateways can reach three times the quota, as with the rate quota.

Past the quota, known series are stored and the reply is 503. A 400 would keep the collector's queue moving, but would lose
rows for good over a setting that an operator can raise.
