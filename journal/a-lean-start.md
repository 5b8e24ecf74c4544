# A lean start

**Problem.** After a blackout, a hundred JVMs start on 16 cores. A storage node took over a second of processor time before its first request. When a host returned,
its dozen nodes started at once on the survivors' cores, and the benchmark gave each a launcher JVM that took 1.6 s more.

## One storage node

`perf` put 21% of a start in creating the JVM, which loads all 11,500 classes of the start-up cache. The command-line parser took about a fifth, and the quick compiler 35%.
Each row adds to the one before. The figures are the processor seconds of three starts on a busy machine.

| Change | Seconds | Kept |
|---|---|---|
| None | 1.45 to 1.55 | |
| picocli's classes rewritten in the format of Java 8, which the cache can hold | 1.22 to 1.34 | Yes |
| picocli told not to look for Groovy and `java.sql` | 1.21 to 1.38 | No |
| A cache recorded from a storage node alone | 0.98 to 1.09 | Yes |
| The cache's profiles not replayed | 0.77 to 0.95 | No. It may only put the compiling off, and the run under load that would have told filled its disk. |

That storage cache was recorded from an idle node, and had 33 MB. The real one has about 50 MB, so it probably gains less.
A second, small parser for nodes would have saved about as much as rewriting picocli, but each option would then be read in two places.

## The other changes

- **The rehearsal** now uses TLS, tokens, gzip, late rows, flushes, eight kinds of schema change and two failovers. It needs credentials anyway, now that `tallow host` runs it on a real host.
- **Order.** Voters start first and gateways last. The layout lists gateways first, and that used to be the order.
- **A few at a time.** Beside a cluster that serves, one node starts for every 8 cores. A low priority for starting nodes was not built, because a process without privileges cannot raise its priority again.
- **One launcher.** The benchmark brings a killed host back with one `cluster up`, for every build. That makes the benchmark easier, and is no gain of the product.
- **Gateways wait for owners** before they open their ports.

None of these was timed alone.

## Two blackouts

These are single runs at the reference load on 16 quiet cores, with an hour stored. Both are harsher than the target's case. The load had run for only 30 s, so the cores were 87 to 92% busy, the cluster was not calm before the fault,
few minutes were stored, and the logs of the history were still to be replayed. [Compactions were not yet paced](compactions-at-a-cold-start.md).

| | Storage nodes listen, s | Regions assigned, s | Blind, s | No collector behind, s | 503s |
|---|---|---|---|---|---|
| The lean start | 8.4 | 12.2 | 42.0 | 55 to 60 | 19,168 |
| Also waiting gateways, and a door of at least 32 live and 8 bulk places | 8.7 | 12.2 | 34.5 | 38 to 42 | 6,593 |

Neither was calm for three seconds within the 74 to 83 s that were watched, so **the targets of 18 s and 25 s are missed.** The second run followed the first on the same data, which may explain some of the difference.
The waiting gateways used 0.7 cores from second 4 to second 12, against 1.8.

What is left is mostly compiling. The storage nodes' compilers took about 100 core-seconds in the first 40 s, and their main threads 24. The disk nodes took about 25 in the first 12 s, when they scan their journals.

## The first write of a new cluster

Without the drills, that write loads the code of a write and of a new table. These are single runs of the quick start, with a start-up cache.

| Seconds | 0.4.0 | Without drills | With the lean start |
|---|---|---|---|
| On 12 free cores | 0.10 | 0.23 | 0.28 |
| At a load average of 150 on 20 cores | 0.57 | 1.5 | 3.1 |

At that load and with no cache, it twice passed its 3.5 s and got a 503. The quick start now lets curl send it again, as every collector does.
