# What the tests of a second failure catch

Each fault below was planted in one class, and the named test then failed.

| Case | Planted fault | Caught by |
|---|---|---|
| A blackout with one host down and one old disk | A seal trusts two restarted replicas of four | `SecondFailureTest`, as a lost write |
| The same | A seal needs all four | `SecondFailureTest`, as a failover that never ends |
| Two hosts destroyed | A flush commits with two copies | `SecondFailureTest` |
| One voter absent while the others restart | A starting voter needs all three peers | `RaftFaultsTest`. The simulator's ideal log has no such guard. |
| A disk lost while others are balanced | Repairs do not join the running batch | `SecondFailureTest`, in two seeds of four |
| A host reboots in five minutes | Its copies are placed elsewhere after 30 s | `SecondFailureTest` |
| An abandoned split | The parent's log is left out; an heir reads it under the child's id | `AbandonedSplitTest` |

One was not caught: children that replay all of their parent's rows give right answers, because scans skip other keys anyway. The filter only saves memory.

## The wait for an absent host

`tallow check second-failure` failed once on shared cores, with a load average of about 60: all served 9.8 s after a plain blackout, and 15.6 s with a second failure, where 5 s more are allowed.
In both blackouts the election took about 1.7 s longer, since it needs the slowest of three voters. The absent host's regions then waited 2.6 s more, in case their node was only late.
That wait was 3 s after the last node's return. Real hosts boot tens of seconds apart, so it seldom helped, and it is now 1 s.

On 0.5.1, one run of the full scenario passed at a load average of 50 to 140: all served 7.1 s after a plain blackout, and 8.1 s with a second failure.

## A check that could pass for nothing

One run of `tallow check repair` reported a repair 20 s before it was due. It had counted a copy that was made for another reason. The count now begins just before the repair is due.

## Full disks and the gateway's check, on real processes

| Scenario | Planted fault | Caught as |
|---|---|---|
| `full-disks` | The leader does not record a withdrawal | 142 values that appeared after their 503 |
| `full-disks` | Disk nodes press no writer to flush | Logs that filled a disk |
| `stalled-among-many` | A gateway takes any reply of a disk as confirming the owner | Acknowledged rows missing from a query, in one round of four |

A full disk alone caused three withdrawals in one run, and none in the next, since the disks still found room for overdue entries. The scenario now also makes their writes fail.

The faults of `stalled-node`, on six storage nodes, did not catch the gateway's fault. Nor did they once the owner was cut from the disks too: queries of single farms then waited for that owner,
and most scans were refused as overload. The scenario now has no such queries, and stops the gateway before the failover can begin.

One fault was not caught on real processes, in one run on crowded cores: [a disk node that is `up` though it has missed objects](bugs/healthy-with-two-copies.md). `ThreeCopiesTest` catches it.
