# A cold gateway that did not answer

**Problem.** With twelve nodes and the checker on two cores, `PromisesTest` failed in three of four runs. Writes of the first seconds
got no reply for 10 s, although a gateway's deadline is 3.5 s. All figures are from a busy shared machine.

## Where the time went

We had guessed at the optimizing compiler, and at one long stall in class loading or table creation. It was none of them. These
nodes never had that compiler, and the kernel's scheduler statistics showed the gateway's loop never waiting for anything but a core:
it ran 100 to 170 ms of each second, and stood in the run queue for the rest. `perf` put 30% of all CPU time in the JVM itself,
compiling and linking, and found no single hot spot in the gateway.

On two cores the fault did not recur that day (slowest writes 5.1 and 9.1 s), so we ran on one. A temporary patch split each slow
write into three parts, using a header with the client's time and the socket's `tcpi_last_data_recv`. The table has the worst of each
part, from `check promises --faults 0 --seed 2`, one run a row.

| On one core | In the checker | In the socket | Read, until the reply | Socket and reply together | Violations |
|---|---|---|---|---|---|
| Before | 10.4 s | 14.9 s | 11.8 s | 18.3 s | 318 |
| Before, again | 11.9 s | 13.6 s | 11.7 s | 16.8 s | 561 |
| Long turns cut short | 16.8 s | 6.4 s | 6.6 s | 7.8 s | 223 |
| And warmed up (83779f8) | 9.4 s | 5.9 s | 5.5 s | 7.8 s | 38 |
| That, and the checker on the quick compiler (not kept) | 7.3 s | 4.3 s | 4.8 s | 6.3 s | 14 |
| 83779f8 after `tallow optimize` | 8.1 s | 2.1 s | 3.5 s | 4.4 s | 0 |

A turn of the loop serves every ready socket, and only then runs timers. With hundreds of cold requests on a tenth of a core, one turn
took over 10 s. A request waited out one turn in its socket, and its deadline waited out the next. The rule that refuses requests
on a late loop needed two late turns first, so as to forgive a single pause. And the first refusal had to load a JSON mapper, some 600 classes.

## Options

| Option | Verdict |
|---|---|
| Count the deadline from a request's arrival | No timer fires during a turn, whenever it is due. It would also refuse all that arrived during a pause. Not built. |
| A second thread for sockets and deadlines | Two more hand-overs for every request, for the sake of the first seconds. Not built. |
| Refuse once one turn has run for 0.5 s, not counting its longest pause | Chosen. It bounds both waits, and a collection or a stop still refuses nothing. |
| Run one statement and 300 refusals from memory before the ports open | Chosen. A gateway starts later, by the work that its first clients would have waited for. |
| The JVM's start-up cache | The largest gain, but optional, so the fix must do without it. `bin/test` builds it, to be quicker. |

On two cores and without the cache, both of the test's commands then passed six times in a row. The slowest write of a run took 3.2 to 7.2 s.
So they did again at 7f00de5 (2.6 to 7.7 s). The old code had passed its two runs that day too, so the table above is the better evidence.
The test is unchanged. On one core the cache is still needed, mostly because the checker's own cold JVM sends its requests many seconds late.
