# Three hundred hosts again, and where their time goes

It follows [the first run](three-hundred-hosts.md), with the same load and faults: 7.5 million samples and 3,750 schema changes a minute, TLS, and 120 s of history.

## The questions

Only hosts with a core of their own and hundreds of peers can answer these. Each run was on other machines, and was made once.

- **Second run.** Callers now seek a silent peer through the same few relays, and being behind excuses a node for 10 s at most. Does a late host recover, so that no request is given up?
- **Third run.** One generator had drowned in its own TLS handshakes after the blackout, while half of its four cores were stolen. With eight cores for each generator, and hosts that shed regions by degrees, does every request come through?
- **Fourth run.** The third run's blackout waited for five weak hosts. Does it pass once their regions go to hosts that have finished?

## Relays that callers agree on

A caller that had heard nothing for 0.2 s drew two new relays ten times a second, and each relay opened a connection to the late node.

| Option | Relays that reach for one late peer, with 20 callers and 300 candidates |
|---|---|
| Each caller draws at random | Over 32, which fails the test. By the arithmetic, nearly all 300. |
| Each ranks all candidates by a hash of the pair | Not built. It agrees as well, but sorts once for each silent peer, and a rack has 60. |
| **One ring of hashed addresses, of which the next 32 are tried in turn** | At most 32. It sorts once a tick. |

Callers know different peers, so real ones agree only in part. On real hosts the busiest small host's sockets fell from 2,186 to 972, and blind time from 16 to 24 s to 3 to 4. That run also had the limit on the excuse, which matters only after 10 s.
The price is that all callers of a host that is really cut off share one or two relays for each of its nodes.

## The runs

Bold figures miss their targets. No answer was wrong in any run, and none had a storm. Each cost about 140 core-hours.

| | Must | First | Second | Third | Fourth |
|---|---|---|---|---|---|
| What was new | | | The ring; the excuse's limit | [Calmer moves](a-cluster-that-comes-to-rest.md); larger generators | Slow hosts' regions move; all of 916932ac |
| Blind for one host, s | 2 | **16.4** | **3.1** | **2.1** | 1.5 |
| For the leader | 2 | **20.3** | **3.7** | 1.95 | **7.9** |
| For a rack of 20 | 3 | **23.8** | **4.2** | **5.9** | 2.7 |
| For a blackout, with the time without power | Calm in 60 | **Over 120** | **122** | **119** | **83** |
| Seconds without power | | 20 | 14 | 12 | 12 |
| Requests that timed out after 120 s | 0 | **356** | **151** | **1** | 0 |
| False failovers | 0 | **22** | **7** | **11** | **11** |
| Write, p50; p99 in ms | | 21; 202 | 26; 432 | 27; 272 | 21; 283 |
| Schema change, p99 | 500 | **635** | **1,171** | **745** | **1,884** |
| Processor time a sample, µs | | 7.1 | 7.4 | 7.3 | 7.2 |
| Sockets of the median small host; the most | | 570; 2,186 | 481; 972 | 453; 858 | 483; 971 |
| Regions that moved | | 13,386 | 13,338 | 8,016 | 7,117 |
| Answers checked, millions | | 3.0 | 2.7 | 2.4 | 2.3 |
| The report's verdict | | Failed | Failed | Failed | Passed |

No run became calm, since even without faults p99 is over the 100 ms that calm requires. In the fourth, `many-hosts status` had not said "recovered" 110 s after the restart: moves kept some regions closed at any moment.
Single runs on different machines differ by more than most of these changes, so only the step from the first to the second is clearly a gain. All 151 time-outs of the second were one generator's.

## Where the time went

This is the fourth run. The shares are of the 281 hosts with one core, from `/proc/stat` every 2 s, by `bin/many-hosts-time`. "Kernel" includes sending, which cannot be told apart from it. The network's tunnels run on the same core, and took about 15% of the one host that we looked at, in the second run.
[Where the time goes](where-the-time-goes.md) has the reference load on one machine.

| Phase | Limit | Half | 90% | Last | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| **A write,** ms | 6: three round trips of 2 | 21 | | p99 283 | Programs 15%, kernel 18%, waiting for disk 1%, stolen 8%, idle 58% | Not traced by request. Other guests took 5% of the median host, 20% at the ninth decile and 55% of the worst. |
| **A farm's query** | 6 | 13 | | p99 222 | The same | |
| **One host falls silent,** s: leases revoked | 0.5, the silence that is forgiven | 0.76 | | 0.76 | Waiting for that silence, and for observers | |
| Its regions are open | 0.52 | 1.05 | | 1.05 | | |
| Tenants' next probes end | 0.54 | 0.8 | 1.2 | 1.3 | | A tenant is probed once a second |
| **A rack:** 40 leases revoked | 0.5 | 0.64 | 0.78 | 0.87 | As for one host | |
| Their regions are open | 0.52 | 1.1 | 1.3 | 2.7 | | Not traced |
| Next probes end | 0.54 | 1.1 | 1.5 | 1.6 | | |
| **The leader dies:** a new one; next probes end | | 0.46; 0.8 | 1.3 | 1.5 | | The 7.9 s began 9 s later, for three tenants, just after a host was found starved |
| **A blackout,** s after power is back: storage nodes listen | 4 | 9.1 | 12.4 | 29.4 | Programs 59%, kernel 32%, stolen 4%, idle 5% | Four JVMs start on one core, and the cores differ in speed |
| First orders arrive | 4 | 24.2 | 25.2 | 37.3 | Programs 28%, kernel 13%, stolen 6%, **idle 53%** | Waiting for the leader |
| A host's regions are open | 6 | 33.0 | 44.2 | 55.5 | Programs 58%, kernel 26%, stolen 13%, idle 3% | Slower machines: they took 22 s against 8.5, with no idle time and 17% stolen |
| All of a former lease's regions are open | 6 | 35.2 | 42.8 | 69.8 | | Three nodes were failed over once more |
| Tenants' probes end | 8 | 48 | 58 | 71 | | A tenant waits for the slowest of its hosts, and behind the collectors' backlog |

The limits of the failovers add a commit, an order and a request, at a few round trips each. Those of the blackout are estimates: a second for each JVM's start, two to replay a host's logs in warm code, and two for the backlog.
So a failover is within 2.5 times its limit, and most of it is the silence that we choose to forgive. **A blackout takes nine times its limit.**

## What stands in the way

- **Cold starts.** Hosts have no idle time while they start or while they open regions, and nearly a third of it is the kernel's. [Warm images](starting-from-images.md) would attack that, and have not run on these hosts.
- **The leader, in this run.** It was elected after 12 s, against 5 to 6 in the two runs before, and the median host got its first orders after 24 s, against 13 to 15. Other guests took 8 to 41% of the voters' cores then.
  Most failovers were committed by 18 s. We did not find what held the orders for six more, and a change to the code is not ruled out.
- **Machines that lose their cores.** A host that pauses for over half a second is failed over, which counts as false. A longer wait would miss the target for blind time. One that gets a little time keeps its tenants waiting for seconds.

## Wrong guesses

- We expected the second run to pass. The cluster's regions were open after 80 s, but we had not counted what thousands of clients' handshakes cost one generator.
- We took the third run's rack for a slow failover. Its regions were open within 1.6 s, and the long probes began when the rack woke, 25 s later.

## No run on 1,000 hosts

That run was to follow a pass on 300. The pass came with the fourth run, when 576 core-hours were left. We put the larger run at 650, since starting its machines once took 280.
