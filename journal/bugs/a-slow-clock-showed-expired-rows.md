# A slow clock showed expired rows

**Found** by a model-run outside test of hosts' faults. A region moved to a host whose clock was an hour behind, and showed an overwritten value and a deleted row. On a slow gateway, a `DELETE` with `RETURNING` left 48 buckets in a view.

**Cause.** A node went by the earlier of its own clock and the hosts' time. That is safe for deleting, but it shows what is left of rows that another owner has partly deleted. The gateway decided by its own clock whether a `DELETE` reaches expired buckets.

**Fix.** Rows are hidden by the hosts' time alone, and deleted once the node's own clock agrees. Followers note the leader's time, so a new leader does not turn it back. The regions decide which buckets have expired.

Recording the progress of expiry in the manifest was rejected. After clocks that were all ahead are mended, such a record would hide every new row.

**Test.** `ExpiryBoundariesTest.oneSlowHostShowsNoExpiredRow` and `aListedDeleteOnASlowGatewayRemovesExpiredBuckets`.
