# Sixty hosts with deputies

## The questions

Deputies have run in the simulator and beside stand-ins, but never as real processes on hosts of their own.

1. Can a deputy with one core watch its cell and pass on its messages, beside its own work? What happens when deputies lose power with their rack?
2. What do the leader's packets and a host's sockets come to? That is the baseline for 300 hosts.
3. Where does the time go on hosts with one core, after a rack's loss and after a blackout? One machine cannot show that, since its hosts share their cores and their memory.

Three cells are the fewest in which a deputy's loss leaves others working. That takes 60 hosts and two generators: 114 cores for about half an hour.

## The run

Commit `37386b39` ran once, with TLS and real losses of power. It had deputies and primers, but heirs did not yet keep regions open. It cost 40 core-hours.
Fifty hosts had one core, and their traffic went through tunnels on that core. In a sample of 8 s, other guests took over a quarter of the time of seven of them, and up to 49%.
So the tails say little, and no second was calm for long. None of the 595,840 answers was wrong.

| | 60 hosts | `4b13b750` on 100 others |
|---|---|---|
| Processor time a sample; the leader's loop | 9.8 µs; 20% | 8.3 µs; 23% |
| Write, p50; p99 in ms | 23; 171 | 19; 598 |
| Query of a farm | 15; 140 | 12; 301 |
| Schema change | 199; 987 | 65; 578 |
| Blind after the leader's death, s | 1.2 | 2.8 |
| After one host's silence | 2.5 (it had only 8 regions left) and 3.0 | 4.8 |
| After a rack's silence | 11.4, for a sixth of the hosts | 18.3, for a fifth |
| After a blackout, with 8 s without power | 69 | 92 |
| False failovers | 1 | 2 |

The two columns are no fair comparison. The machines differ, and the earlier run probed every tenant, where this one probed eight. The slowest request of the load took 2.7, 4.1, 2.8, 14.7 and 88 s in the five faults.

## The answers

1. **Deputies with one core keep watch.** Every silent node's lease was revoked within 0.49 to 0.75 s, in the rack's loss too. But a schema change's median tripled. Marks that pass through busy deputies are the suspect, and that was not traced.
2. **The leader's host** had 6,000 packets a second and 40 Mbit/s, which include those of its own storage and disk nodes, and 1,059 sockets. The median small host had 560 sockets, and the busiest 967. Nodes relayed 6,195 calls in the whole run.
3. **The time goes into taking over, and not into detection.** A rack's heirs needed 1.4 to 6.8 s for 40 regions. The false failover came 18 s after that fault.
   After the blackout, the last failover ended 25 s after the restart. Yet 1,900 of 4,500 regions were still closed at 33 s, and 480 at 43 s, while a watched host was 24% and 44% idle.
   Regions of slow starters had gone to other hosts: 731 moved back over the next three minutes, and schema changes were behind for two.

## For the next run

- `tallow optimize` took 64 to 274 s on the small hosts, a quarter of the run's cost. Caches can be made beforehand, if the copy keeps the jar's path and time.
- `status` allowed for a missing host, and so called the cluster recovered while the struck one was down. It no longer does.
- With every new connection a second late, eight hosts on one machine passed the same four faults without a false failover. That machine could not hold the 30 that were planned.
