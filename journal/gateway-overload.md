# Overload at the gateway

These are the rules of 0.1.0. The two budgets remain; admission and pacing were replaced by [one principle](one-principle-for-overload.md).

**Problem.** Overload must give 503s, slow only the tenant that causes it, and kill nothing. The first design was one byte
budget for request bodies, in which no tenant may hold more than is left free. Experiments broke it in four ways. All
figures are from a busy shared machine.

| Experiment | Result | Cause | Fix |
|---|---|---|---|
| One 26 MB body with 4.5 million short field names, 384 MB heap | Out of memory | Each 6 bytes of text made over 100 bytes of predictions and wanted columns | Caps on both, for each request (c5405cb) |
| 48 concurrent sorts of 1.2 million rows | Out of memory | Each was within its own limit, and nothing bounded their sum | A second budget, for the rows that queries hold (c5405cb) |
| Three times the capacity, on one core | Stored 0.43 million samples/s, against 1.79 million before | The budget held more than 3.5 s of work, so each write was served just before its deadline and then missed it | Admission by recent throughput (058147a) |
| A cold gateway short of processor time | No answer for over 10 s | Connections waited in the kernel's accept queue | Accepting all of them in each turn |

A page's JSON can also dwarf the page, when a long tag repeats, so results are encoded in pieces of 256 KiB.
`MemoryCapTest` repeats the memory cases.

## Admission

| Option | Verdict |
|---|---|
| A smaller fixed budget | The right size depends on the cluster's speed, which varies a hundredfold |
| Halve a limit whenever latency is high | A failover looks the same as overload, and the writes that should wait for it would be refused |
| Refuse only when the tenant's queue is old, and also longer than what it finished in the last second | Chosen. Bursts and a few stuck regions pass. |

Only the last was built. `tallow check overload` then stored 1.07 million samples/s of 5.7 million offered, against 1.27
million before the overload: 84% of capacity, where it had been 24%. These are single runs on different machines.

## The accept queue, fixed twice

I first assumed that Netty accepts 16 connections a turn, raised that number, and did not test it. The silences stayed.
`ss` showed a hundred connections queued for 30 s. Netty's epoll listener was accepting one a turn, whatever the number,
until `respectMaybeMoreData(false)` was set too. The second fix came with a test that fails without it. The rule that refuses
requests on a late loop was written between the two, for the same symptom; it came too late for [a cold gateway](a-cold-gateway.md).

## A backlog beside live traffic

A tenth of the fleet sent 30 minutes of backlog in 29 s, and other tenants' p99 was over a second. Turns at the parser did not help, since
the backlog filled the whole machine: storage nodes, flushes and disks.

| Option | Verdict |
|---|---|
| A fixed rate for large writes | Too low for an idle cluster, or too high for a busy one |
| One large write at a time while others are active | Holds a tenant whose ordinary batches are large to a third of a gateway's speed |
| A window that halves when others' small writes are slow, and grows when they are not | Chosen; the only one built |

The first version starved large writes wherever small ones were slow for another reason. A cold cluster showed it, with 513 writes of collectors that
were catching up refused, and so did a review. Large writes now wait 2 s at most, and the limit for "slow" creeps up while the window is at its narrowest.
At first it rose 20% a second, and so gave way within ten seconds: the backlog took 53 s, with other tenants' p99 at 166 ms for writes and 100 ms for queries,
on a machine where those were 74 and 43 ms without it. It now rises 2% a second. Current figures are in [performance](../docs/reference/performance.md).
