# Judging hosts by their service

## Problem

On nine real hosts, 0.1.0 recovered from a clean death in under 2 s, and never from a grey fault. A host cut from five others was blind until
the heal, 37 and 53 s. A host with 300 ms of delay kept its regions and gained more. A brake against cascades made the third stalled node in 15 s wait
for 8 s. All had one cause: the leader judged a node by whether it answered the leader.

## What was built

Every node is a witness of those that it calls, and one state machine in the leader turns their complaints into verdicts (4b48d59).
[Health](../docs/internals/health.md) has the rules.

| For a cut | Result |
|---|---|
| Fail the host over | Not built. With one cut, either end may be at fault, and the next owner may be cut off too. |
| Relay through a third node | **Chosen.** It needs no verdict and no leader, and takes about 0.4 s. A write that takes two paths needs a serial number, or a late copy could undo a later write (S9). |

## Slowness took five tries

| Rule | What happened |
|---|---|
| Late writes in each quarter of 6.4 s (4b48d59) | Verdicts took 5.2 s, and the goal is calm after 5. With every link lossy, an innocent host was emptied in 19 of 25 simulated runs. The test had one seed, which passed. |
| Ping a peer once it is late, and ask for 2.4 s of lateness; ask for more while many peers are late (59e088b, 64ea9a7) | Verdicts took 3.2 s for delay. Innocent hosts: 0 of 60. But on real hosts, loading history had two whole hosts emptied, since their writes queued. |
| Only pings count, however late they come back (cc83456) | No whole host was emptied by that load again. Single nodes still were, during a cold start. |
| The leader's word alone suffices, since nobody else calls an idle gateway | On real hosts at two thirds of their processors, 7 sound nodes or hosts were found slow in 5 minutes, nearly all on its word alone. |
| Two hosts' word; followers ping two of the accused (e49d6f0) | **Chosen.** Asking them to ping all of the accused failed: a follower then found most of its peers late, and said nothing. |

The worst guess was that a slow peer gives late samples. A host with a seventh of its processor, at half load, answered so late that its pings timed out
or were sent again by a relay, and neither counted. Its second thread kept saying "busy", so the leader waited its full 5 s, and regions were
blind for 10.8 s. Counting every answer, and failing over a slow node that is 1.5 s overdue, made that 4.4 s. On one machine the same fault had
cost 0.3 s, because there a node needs less than a seventh of a core.

In the one run with that rule, only struck hosts were found slow in 5 minutes of faults, at half the load. A cold start under a bulk load still
makes some sound hosts slow or cut off, since a ping then waits behind the rows on its connection. That cost moves and no failover.

## How fast to empty a host

| Moves at once, for each node | At the reference load |
|---|---|
| 256 (59e088b) | A cut host's 750 regions opened together on their next owners, and each move took up to 2.5 s. The followers found the busy leader slow, and it handed over. |
| 4 around a cut, 32 off a slow host (36b7e4f and cc83456) | **Chosen.** Relays serve a cut host well, so there is no hurry: its moves take under 0.1 s, and the cut is blind for 0.85 s. Off a host with 300 ms of delay, a release alone takes 0.6 to 0.9 s. |

## Verdicts that fed each other

Neither showed in the simulator, where work takes no time, nor on one machine, where an emptied host's cores serve the others.

- **A split.** The coordinators' three hosts were cut from the other six for 12 s. The leader revoked 24 of 36 leases, which it could not even fence
  until the heal. Three hosts then got every region, and service took 45.7 s to return. Waiting 30 s when most hosts are silent made it 23.3 s.
- **Probation.** Eight hosts restarted 12 s apart, after earlier faults had lengthened their probation. Regions went only to the few trusted ones, up to
  760 to a node against a share of 190. Those were then given up for being stuck, and the cluster had not recovered two minutes later. Probation now counts against
  a third of the nodes at most, and the balancer makes more moves a round. Whether that is enough is not known: the second try failed earlier, with all coordinators down at once.

## How soon to give up

The brake is gone. In its place, a witness must confirm a silence, a busy process says so from a second thread, and silences that ended well lengthen the wait.
A host gets 0.5 s. A lone process got 1 s, and gets 0.7 s since regions have standing heirs (e0b966d). At both, 30 pauses of 250 ms on half the cores caused no failover, at
a write p99 of 460 and 260 ms. Less was not tried: a 250 ms pause and 100 ms between probes leave little room under 0.5 s.

## The measurements were wrong too

- The benchmark subtracted all justified failovers from all failovers, so a cut that caused none excused ten elsewhere. It now matches each by node and time.
- The checker asked that some gateway served. A host cut from only some gateways, one of the faults that started this, would have passed.
- The benchmark's probes read every region each second, and at the reference load that alone lifts some seconds' p99 over 100 ms.
- Its delay goes through a wire in user space. A host with 2,400 regions behind it fell silent, which did not happen with delay on real hosts.
