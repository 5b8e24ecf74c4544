# A shorter path for scans

**Problem.** After [templates](templates-of-queries.md), a query of the reference load still took about 4 ms of processor time: 1.6 on its gateway, 2.6 on storage nodes and 0.1 on disk nodes.
That was a fifth of the fleet on eight cores, with ten minutes stored. The guess was that futures, callbacks and timers made up much of it.

## Changes

Each pair of builds ran side by side, once, on four cores each: `tallow bench fleet --scale 0.05 --storage 6 --disk 4 --gateways 1 --queries 3000 --stored 480 --warm-up 60 --duration 25 --counts`.
Other work ran on the machine's other cores. The second pair also has a newer transport and cheaper minute totals, so only the figures within a row compare.

| Change | Gateway, ms: before, after | Storage nodes, ms | Timers |
|---|---|---|---|
| One object for a delivery, for a statement's step and for a node's scan | 1.22, 1.14 | 1.90, 1.79 | 5.3, 4.2 |
| No streams or spare objects in running a plan and starting a scan | 0.67, 0.66 | 1.00, 1.21 | 4.1, 4.1 |

**Neither gain stands out from the noise.** Writes, which neither change touched, differed by 15% in the first pair and by 50% in the second. The first change stays because it is less code, with one timer fewer.

**The guess was wrong.** Before the first change, `Scans` itself was about 3% of a scan's time on its node. Bringing minute summaries up to date was 23%, and confirming the log 10%.
After it, these were the largest parts of a gateway's time for queries. No method but the write to the client's socket had over 3%.

| Part | Share |
|---|---|
| Writing the reply | 16% |
| Planning from a template | 10% |
| Making templates for shapes that it had not seen, such as other fields | 9% |
| Encoding the scan | 5% |
| Encoding JSON | 5% |

## Confirming the owner

The version check now costs one call when no change is pending. The round to two disks (S13) is unchanged, because each cheaper way is weaker.

| Considered | Why not |
|---|---|
| Ask one replica | A seal leaves one replica unfenced (S12), and it may be that one |
| Reuse a recent confirmation | The answer would depend on a clock |
| Wait for the next append, which counts as a round | A node has about fifteen a second, so a query would wait for tens of milliseconds |

## Joins

A join has a template, so it is neither parsed nor bound again. Its plan cannot be kept, since it follows the rows that are read first, and rewriting it was about half of such a statement's time.
Rewrites that change only a step's inputs now copy no expressions, and columns have their own `equals` and `hashCode`. These are three pairs in one process each, over six rows, warm, with the quick compiler.

| Statement, µs | Before | After |
|---|---|---|
| Power by minute against set-points, as a lateral join | 548, 330, 346 | 333, 239, 247 |
| Last values joined to a table | 197, 189, 192 | 164, 144, 145 |
