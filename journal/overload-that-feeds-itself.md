# Overload that feeds itself

These are the rules of 0.1.0. Its gates and its share of the thread were replaced by [one principle](one-principle-for-overload.md).

## Problem

The reference load held on one 32-core machine. On 25 two-core virtual machines, with an hour stored, it collapsed the
moment that queries began, and did not recover. No problem that the generator logged was a wrong answer. The hosts were near their capacity: the network
tunnel and the hypervisor took about a third of each, and the code was still cold. That should cost latency, but four
separate loops turned it into an outage. Each was visible only once the one before was cut.

| Run | What happened | The loop | The cut |
|---|---|---|---|
| 1 | 335 false failovers in three minutes | A node falls silent for 2 s. Taking over its regions loads other hosts, which fall silent. | Scans get a quarter of the node's thread at most. After two hosts are given up within 15 s, later trouble is given 12 s (1a886e6). |
| 2 | No false failover, but queries timed out for over two minutes | Up to 1,024 scans shared two workers, nearly all abandoned by their clients. A scan must step back over every row written since its snapshot, so old scans grew dearer: 21% of all samples. | Four table scans and 32 filtered ones run at once. The newest waiter goes first, and pins its rows only then (43dca86). |
| 3 | The same time-outs, with gateways short of processor time | A gateway asked a busy node again within 64 ms: 29% of its samples. The generator asked a busy gateway again every 50 ms, ignoring `Retry-After`. | Both wait a second (c314a04). |

The last cut changes the benchmark as well as the system, and the two were not measured apart.

Run 4 still failed. It took all 2 million samples/s, and small queries were answered in a quarter of a second, but nearly
every whole-tenant query was refused: it needs a place on some forty nodes at once, and the work on the others is wasted
when one refuses. An earlier commit, without minute summaries and with 10 minutes stored, had held the same load on hosts
of the same size, with a tenant p99 of 5 s. Whether the code or the hosts got slower in between is not known; the hypervisor
took 13% of the time in the later runs. [From 68 hosts to 821](eight-hundred-hosts.md) has those runs.

The brake has a price: a real failure soon after two others is detected late, after 7.9 s in one checked run.

## The fourth loop

It came back on one machine, when a host failed while other work took a third of the cores. Whole-tenant queries waited up to 56 s, and the nodes
refused 3,500 scans a second. Two things fed it:

- A scan held one of a node's four places while it asked the coordinator about a pending schema change. On a saturated machine that
  took up to 0.9 s, so the places were full of scans that did nothing. The gate now comes after the check.
- Each query was refused somewhere, and came back to all of its nodes. Such scans now queue at the gateway, four a database, where waiting costs nothing.

The two went in together (daa4b08). Four stalled hosts of about 1,150 regions were then blind for 2.7-3.9 s with no such refusal, against 3.9-5.9 s just
before. The other work on the machine was also reduced in between, so that gain is not all theirs.

The cause of the collapse on two-core hosts was most likely [the compilers](jvm-flags.md#the-compiler-and-a-cold-cluster), together with the cost of
[walking unflushed rows](minute-summaries.md).

## Wrong guesses

- The first suspect was the garbage collector. Its threads had used about 3 s of processor time in ten minutes.
- The cause of the first silences is not proven. The node's own thread had used only 20 s, but on a host with a dozen
  runnable threads, a burst of cold scans worth 0.4 s is enough. Both cuts went in together, so which one mattered is unknown.
- A limit of 1,024 scans looked like "every queue is bounded". A bound that is far above what can finish within the
  clients' patience bounds memory, and nothing else.

## Not tried

Cancelling a scan when its client leaves, which removes the second loop at its source, and was built later. Memtable scans walk a chain
of rows for each series, and were over half of the storage nodes' time in run 2; minute summaries of unflushed rows
would raise the capacity itself, and [were built later](minute-summaries.md).
