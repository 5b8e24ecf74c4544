# Compactions at a cold start

**Problem.** Through a host's kill and a stall, 0ff2f233 [gave up far more queries than 0.4.0](chores-and-the-door-after-an-outage.md#an-open-regression). We suspected the deleted drills, the door and paced background work.

## Where queries are given up

We counted them for each phase of a run. With an hour stored on 32 cores, 1,465 were given up as the load started, and none in either fault. The storage nodes' workers then used 8 cores.
We guessed that they were making minute summaries. A profile of two nodes at 7.5% of the load put 80% of their time in the first 25 s in rewriting runs, mostly from stored objects, and 14% in summaries.

Loading history leaves many compactions due. Each node ran them one after another until its crowding passed 1.5, and even then started them in one second of four.

| Option | Verdict |
|---|---|
| The rest that heirs' refills take | Not built. At a crowding of 1, eighty nodes would still compute on nine cores. |
| **A share of the node's own time for requests, divided by the square of the crowding** | Chosen. The sum does not depend on the number of nodes. |
| Rest by the compaction's whole length | Not built. A small one mostly waits for its commit, so the length counts only as far as the bytes written explain it. |

The door also held 300 requests back at a limit of 36 to 71 while a third of the cores were idle. Its limit now rises with the square of the lines that are behind. Neither change was timed alone.

## Runs

Each cell is one run with three minutes stored, and gives the queries given up and the 503s.

| | 0.4.0 | New |
|---|---|---|
| 37.5% of the load on 12 cores of a busy machine; facecfaa, before these changes | 361; 238 | 87; 19 |
| The full load on 32 quiet cores; with these changes and [the lean start](a-lean-start.md) | 69; 218 | 70; 1 |

In the second pair, a kill was blind for 1.49 s against 0.84 s, and a stall for 1.01 s against 0.89 s.

So the regression did not show in facecfaa either, and **its cause is not proven.** 0ff2f233 had lost the drills, and its start-up cache was not yet trained on a failover. It was not run again.

## Why an hour of history timed out

Loading an hour took 590 and 661 s, and left 50 to 53 GB on a disk of about 80 GB. At a small scale, over two thirds of such data were logs. A cluster that an earlier run had left behind would so fill the disk, and sooner with four replicas of each log.

Both of our series also filled that disk. In the second, the data was still 50 GB 170 s after the loading, and 80 GB after a restart and seven more minutes of rows. We infer two causes. A journal file stays until every log in it is trimmed,
so the slowest region keeps all that was written since. And a restart makes each region wait for its flush anew, at a pace that crowded cores lower further. This is open.
