# Cheap schema changes

**Problem.** On 200 real hosts, 3,750 ALTERs a minute took 4.2 s at p99, and ordinary requests up to 3.6 s. Half of the leader's loop
encoded schemas, and marked tables waited on that loop. `tallow bench coordinator` did not show it: its tables had 30 fields on 8 nodes,
and no stand-in asked for a version. They now have 1,000 fields on 64 nodes, and each marked region asks ten times a second.

## The leader

1,000 hosts with one storage node each, on 12 cores of a machine whose other 20 were overloaded. One run each. The rows add up.

| Design | Change p50, p99 (ms) | A request that asks, p99 (ms) | Loop busy | Leader killed |
|---|---|---|---|---|
| Whole schemas, as in 0.2.0 | 17,121, 19,268 | 5,681 | Not comparable | No result: one host's failover did not end in 60 s |
| Differences in the log, in orders and in answers | 233, 693 | 281 | Full | 2.7 s |
| No repeat of replaced orders; periodic searches look only at what moved | 83, 301 | 121 | 97% | 2.1 s |
| Calls on two other threads | 19, 86 | 41 | 77% | 1.1 s |
| Those calls handed over once a turn (e8edd46d, then removed) | 22, 85 | 50 | 81% | 1.6 s |
| For scale: 6 changes a minute | 37, 62 | 33 | 40% | 0.5 s |

With four storage nodes a host, the fourth design gives 65 and 495 ms, 92% and 2.5 s.

- **A difference keeps S2.** An order is still a region's whole state, but for the columns. A node that lacks their base leaves the order
  unanswered and gets it whole, so the leader tracks nothing. Encoding whole schemas once was not built: it would still send 6 MB for each change.
- **A retry fed the overload.** An order counted as unconfirmed once a newer one existed in the working state, and was sent again, whole,
  every 50 ms until that one committed. It was 30% of the loop's Java samples in a run on a starved machine.
- **Every new table made the leader look at every region,** once a second, for copies in the wrong place: 10% of the samples.
- **Sockets were over half of the loop.** Only peers beyond the first 64 use the other threads, so a small cluster has no more hand-overs than before.
  The risk is a starved helper, which makes its peers look silent. No run had a false failover.
- **Batching by node has nothing to batch.** A node gets six orders a second, and those of one entry already travel together.

The target of 40% for the loop is missed: probes, health reviews and disks' duties take that much with no changes at all. The loop also batches
less the faster it is, so it fills before latency suffers. Splitting it by database would leave that fixed part where it is, and was not built.

1,000 queued procedures finish 1.9 s after the leader's death, in 0.2.0 and now. They are 50 in a row on each of 20 narrow tables, so the time is
100 rounds of the log and of orders on cold code. Only merging a table's queued changes would shorten that.

## Requests

A faster leader shortens the wait, but a dead one still blinds every marked table, and a request that came after the commit was planned again.

| Option | Verdict |
|---|---|
| No mark for added columns | A query could show the new column, and a later one not. That weakens S6. |
| Keep a query's finished parts when it is planned again | Saves the work, but it still waits for the leader |
| A request says which columns it rests on, and a mark which fields change | Chosen, and the only one built. If they do not meet, both versions give the same answer. |

A query's use is every name in its text, not the columns that the binder found. An added field can capture an alias in `GROUP BY`, an outer
reference or a name that matched by ignoring case, and a list of such places would one day lack one. A write's use covers all its lines
for the table. With a use for each batch, one region would fix the old version, and the rest would be sent on into a dropped column.

A query with `*` or a view, `INSERT` and `COPY` still ask, and start again. So does everything when a tag, a TTL or a table's name changes.
