# From 68 hosts to 821

**Problem.** The largest real run had 68 hosts and a quarter of the queries. A run on 1,000 could be afforded once, so what grows
with the cluster had to be found by reading and arithmetic. The results are [plotted](../docs/reference/scaling.svg), and given in full by `git show b9cd5ebf:docs/scaling.md`.

## What would have grown

These sizes are estimates. No version without the changes was run large, so it is not known which of them were needed.

| What | Estimate at 1,000 hosts | Change |
|---|---|---|
| Every gateway got the whole table for each change | 140 KB/s a gateway, so 140 MB/s from the leader with one on each host | Send the columns that changed (e3cd5b0) |
| The whole catalog, to a gateway that starts | 15 MB | None. Gateways ran on one host in twenty. |
| A region's disks were a random sample | 200 disks for each storage node, and 360 peers for each disk to compare with | A stretch of 24 for each storage node (7454069) |
| The largest tenant's queries | 215 nodes | 64 (7454069) |
| A new leader's connections | 2,000 at once, while it judges silence | Followers keep them open (bd1f157) |
| Each load generator listed `system.regions` | 75,000 rows from the leader's thread, 50 times | It asks its gateway for counts (3490cc4) |

A tenant's limit could have followed its share of the regions. But that share is unknown while tables are being created: the
average node is then empty, and the first table would spread everywhere. So it is a constant, which gives way when the nodes are full.

A gateway could follow only the databases that it has been asked about. That would remove the second row too, but a gateway
could then not serve a new tenant while the coordinators are away.

## The runs

| Hosts | Commit | Result |
|---|---|---|
| 70 | c1d9ff4 | The first with all queries. 9.0 cores; a host cut off 2.5 s, the leader's host 2.8 s. |
| 70, with the start-up cache | 896119e | 16.3 cores, 6.5 of them compiling. It was measured 90 s after the load began and not 165 s, so the cache may be innocent. |
| 78 | e554517 | 10.0 cores, 2.7 of them compiling |
| 80, 25 and 821 | | As in those results |

Compilers took a third of all processor time at 821 hosts. A storage node with 25,000 samples/s reaches the compiler's thresholds
slowly, so a short run measures warm-up as much as scaling.

**The leader's host.** Its loss had once cost 7.9 s, and election time-outs were the suspect. They were innocent, and were left alone.
On 70 hosts the new leader led 0.7 s after the cut and revoked the lease at 2.06 s, as soon as for any other host. Every region
served at 2.84 s. The old figure never came back, and its cause is unknown.

**Two-core hosts** had [collapsed](overload-that-feeds-itself.md) under the reference load, and were not tried again. Four-core
hosts were 0.8 cores busy on average.

## What failed

- **1,000 hosts.** About one machine in six never started, at every size, and starting the rest took 21 minutes. There was one try,
  and nothing in it could be profiled or repeated.
- **The tails at 821.** One host's gateways used 0.85 cores each, against a usual 0.25, while the hypervisor took another 0.3. They
  caused half of all retries. Whether the host was slow or its gateways were kept busy by their own refusals is not known. The run's
  layout made it worse: each generator knew two gateways, both on one host. Four rehearsal hosts had been too few to meet a slow one.
- **The rolling restart.** A stopping gateway closed its port at once, which broke requests on their way. One roll on a starved
  machine had 1,014 retries, of all causes. With 2 s of notice through `/health`, and a client that heeds it, the next had none, and a later one 173 refusals and no broken connection. That changes the
  benchmark as well as the system. What remains is cold code. Stopping the second gateway at once gave the cold one twice its load,
  and a probe took 1.1 s; with a pause of 10 s it took 0.63 s. A storage node's first write, flush and scan took 645 ms and its second
  35 ms, so it now does them before it joins. On a starved machine, a roll's longest probe was still 0.76 s after that.
- **Sparing cold nodes in a drain.** Passing over the node that was just restarted would avoid its cold code, but a roll empties
  nodes faster than the balancer fills them, so the last warm ones would hold everything. It was not built.
