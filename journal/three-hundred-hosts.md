# Three hundred hosts

## The questions

Sixty hosts make three cells, and stand-ins have neither data nor cores of their own. So nothing has yet shown:

1. Whether fifteen real cells form, and stay without a storm under 7.5 million samples and 3,750 schema changes a minute. The run on 1,000 hosts waits for that.
2. Whether the leader's traffic, a host's sockets and the processor time of a sample grow from 60 hosts to 300, now that tenants keep to few cells. That needs more than four cells.
3. Whether a rack of 20 hosts spreads over the survivors, and how long a blackout takes when every start has one core.

It takes 300 hosts and nine generators: 409 cores, for 29 minutes at most.

## The run

Commit `7fe63ae4d` ran once, with TLS, 15 racks and 120 s of history. It cost 154 core-hours.
Four hosts had eight cores and held the voters, fifteen had four cores and a gateway, and 281 had one core, which also ran their tunnels.
Other guests took 6% of the median host's time, and 35% of the worst one's. The network delays a packet to a peer that has had none for half a minute, by up to seconds.

There was no storm: the three terms are the start, the leader's death and the blackout. None of the 3,005,225 answers was wrong. **Every target for blind time was missed, and the run counts as failed,** since 356 requests gave up after 120 s in the blackout.

| | Must | 300 hosts | [60 hosts](sixty-hosts-with-deputies.md) |
|---|---|---|---|
| Processor time a sample; the leader's loop | | 7.1 µs; 28% | 9.8 µs; 20% |
| Write, p50; p99 in ms | | 21; 202 | 23; 171 |
| Query of a farm | | 13; 146 | 15; 140 |
| Schema change | p99 500 | 102; **635** | 199; 987 |
| Blind after the leader's death, s | 2 | **20.3** | 1.2 |
| After one host's silence | 2 | **16.4** | 2.5 and 3.0 |
| After a rack's silence | 3 | **23.8**, for 20 hosts | 11.4, for 10 |
| After a blackout | Calm in 60 | **Over 120**, with 20 s without power, and never calm | 69, with 8 s |
| False failovers | 0 | **22** | 1 |

The machines and the builds differ. This run probed 35 of its 120 tenants.

## What each fault cost, and what happened beside it

Blind time is the longest probe in the 30 s after a fault, whatever delayed it. The leader's log and each tenant's probes separate the two.
A tenant is probed once a second. At a moment without a fault, the next probe had ended after 0.7 s for the median tenant, and after 1.8 s for the last.

| | The leader's log | The next probe ended | The long probes |
|---|---|---|---|
| Leader | A new one after 0.35 s | Median 0.9 s; 34 tenants within 3.1 s | Four tenants, from 1 s after the kill. One host went from 489 sockets to 1,992. It was found starved after 11 s, and then took 7.5 to 8.9 s to release regions. |
| One host | Revoked after 0.59 s; its 85 regions reassigned after 0.72 s | Median 0.6 s; all within 3.1 s | Four tenants, from 3.5 s after the fault, when two other hosts were found starved. One of those was failed over, and a third host gained 1,500 sockets. |
| Rack | 40 leases revoked after 0.52 to 0.68 s; their 1,431 regions reassigned after 0.96 s | Median 1.1 s; 33 within 1.9 s; **two after 7 s** | Fifteen tenants, from 15 s after the fault. Three other hosts gained 1,600 to 1,900 sockets, and releases took 9.5 and 14.9 s. |

So the faults themselves cost up to 3.1, 3.1 and 7.1 s, which misses the targets too. The log does not say when a failover's regions open, so the probes are the only bound on that. The rack's two tenants were not traced.
A fault's extra work may be what tipped the other hosts over. But they also tipped over without one.

## A late host is buried in connections

The median small host had 570 sockets. Before the blackout, 38 of them gained 700 to 1,900 within 20 s, and 28 of those were at some time found starved.
The first guess was that other guests had starved them. But the hosts that kept clients waiting longest had lost only 5 to 11% of their time.

The code explains the sockets. A caller that has heard nothing for 0.2 s suspects a cut, and pings its peer through two other nodes, which it draws afresh ten times a second.
Each of those opens a TLS connection to the late node, and a gateway draws from all the cluster's storage nodes. So a host that is briefly late gets a thousand handshakes on its one core, which keep it late.
The number grows with the cluster, so 60 hosts could not show it. The run counted sockets but not their peers, so this is inferred, and no profile confirms it.

Four generators took 116 to 158 s to load their history, and the others 28 to 75 s. Eleven hosts had such a jump then. That was not traced further.

## The blackout

| Seconds after the restart | |
|---|---|
| 8 | A leader |
| 16 | Nine in ten storage nodes listen |
| 25 | The regions of the host that stayed down are reassigned |
| 36 | The last failover ends |
| 32 to 99 | The probes of 28 tenants end. The other seven gave up. |
| 110 | The last node that opens nothing is failed over, with 36 regions |

Slow starters kept their regions: unlike on 60 hosts, none was given to another node for starting late. The time went into opening them, and the later a small host started, the worse it fared:

| Its storage nodes listened after | Hosts | Sockets at 95 s, median | Retries that named it, median |
|---|---|---|---|
| Under 10 s | 123 | 1,089 | 6 |
| 10 to 13 s | 99 | 1,335 | 22 |
| 13 to 16 s | 35 | 1,829 | 89 |
| Over 16 s | 23 | 2,283 | 928 |

The worst node got nothing into its log for 80 s. By the code, it kept its regions because a node that is behind with its work is excused, both for not opening regions and for not reaching its disks, and that excuse has no limit.

Five of the 22 false failovers were of such nodes, in the end. The other 17 were of nodes that observers could not reach either, and eight of those had no regions left.

## The answers

1. **The cluster formed its cells and stayed without a storm,** at the full rate of samples and schema changes. But they were never at rest: 68 hosts were found starved, and 13,386 regions moved in 15 minutes, 4,969 of them off hosts in doubt.
2. **A sample's cost and a small host's usual sockets did not grow:** 7.1 µs after 9.8, and 570 after 560. The busiest small host had 2,186 after 967.
   The leader's host had 11,000 packets a second after 6,000, and 39 to 48 Mbit/s, by the interface, after 40. Its sockets went from 1,059 to 3,284. Nodes relayed 25,631 calls.
3. **A rack's regions had new owners within a second,** and 33 of 35 tenants saw them within two. The log does not name the new owners, so how evenly they spread is not known. A blackout took two minutes, most of it on some twenty hosts.

A run on 1,000 hosts should wait until a late host is no longer buried, since three times as many nodes would then connect to it.

[Later runs](three-hundred-hosts-again.md) followed that.
