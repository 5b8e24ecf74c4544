# A new cluster's logs had three replicas

**Found by** the script of an earlier bug, which failed in 3 of about 70 runs on busy cores. It is open.

**How it shows.** Four hosts are started, take one write, and are all killed. One stays down, and some regions then fail over for as long as it does.

**Cause.** In the one failure whose logs were kept, two leases still had their first segment, on three disk nodes. Another had rolled to all four within a second of the first statement. So the storage nodes seem to have asked for disks before the fourth had joined. A segment of three with one silent and one restarted replica [must wait](../the-waits-that-safety-needs.md#a-silent-replica-beside-a-restarted-one), and `system.nodes` said so.

**Why it stays.** A cluster cannot know that a fourth host is coming, so its first segments are rightly those of three hosts. `tallow cluster up` knows, and could wait for the rolls. That was not tried, and it has no test.
