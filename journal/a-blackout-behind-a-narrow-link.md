# A blackout behind a narrow link

## The problem

A prototype with 1,000 stand-in hosts had all three coordinators behind 200 Mbit/s and 75,000 packets a second, with the excess dropped. Its blackout took 54 s, and 371 sound nodes lost their leases.

`OrderPace` did not help. It times a ping behind each volley, which shows a link that queues. A link that drops lets the small ping through, while thousands of connections wait ever longer between their tries.

## What each step showed

These are single runs of `tallow bench coordinator --tls --storage-per-host 2 --fields 100` behind that limit, on nine cores of a busy machine. A temporary counter gave the bytes by kind of call. Each row includes those above it.

| Change | The blackout |
|---|---|
| Patience on a full link: for answers, orders and elections | Did not end in 119 s. The 75,000 regions' orders took 2,021 MB, and 221 MB more went through relays. They timed out after 2 s and were sent again, behind their first copies. |
| A window on the orders under way, no repeat for 30 s, no relay, and columns once for each cell | No extra election and no false failover, but the leader's loop stopped after 30 s. It took regions whose orders had yet to leave for regions that do not open, and searched all leases for each. |
| Such regions stay, and a gateway waits 8 s for a later page of the catalog | Ended after 46 s, with one extra election. Nodes that had yet to get their leases were probed every 25 ms, 23,000 times a second in all. |
| Those are probed twice a second | **41 s, no extra election, no false failover.** Orders took 196 MB. |

At 200 hosts behind a fifth of the link, the first row alone ended without a storm, in 62 s. The steps of the second row were not measured apart.

Columns are sent once for each cell, but in this run a table's 64 regions lay in about 32 cells, so that saved little. It will save more once tenants keep to few cells. The window and the long time-out removed the repeats.
The largest part is now the catalog: 200 gateways fetched 291 MB, which alone takes 12 s of this link.

## Options for the window

| Option | Outcome |
|---|---|
| Halve it when a receipt is late | Rejected on paper. An owner that has just started is late too, and the window would stay at its floor. |
| Ask the kernel for retransmissions | Not built. It is the exact signal, but the simulator has no sockets. |
| A fixed size | Rejected on paper. It is too large for 80 Mbit/s, or too small for cold owners on a fast link. |
| **What has arrived in the last 0.4 s** | Chosen. It grows while more under way brings more through. |

## The price

For 90 s after such a start, a leader that falls silent is replaced after 1.6 to 6.4 s, and not 0.4. A killed one is still replaced at once.

## Wrong guesses

- The first run counted the deputies' probes against the limit, since stand-ins called from the coordinators' address: 47,000 packets a second that no real link would see.
- We blamed the stopped loop on gateways that each needed their own edition of the catalog, and wrote a cure. A stack trace showed the search for new owners, and the cure was dropped.

## Slow starters

On 60 real hosts, the wait for nodes to take back their own regions ended a second after the last lease. That rule was meant for a host that stays down, but it ended the wait for all.
Some 23 nodes could not serve yet, and 731 regions had to move back. The short wait now applies to each node, and only if nothing on its host has started. This has run only in the simulator.

## Still slow

A restart of all coordinators took 11.5 to 13 s behind this link, of which about 7 passed before there was a leader. It took 16 s in one earlier run without the limit, before nodes left the asking to their deputies.
The new leader took most nodes back for being 75 ms late, and paid a handshake for each. With 1.25 s allowed in its first 10 s, the restart took 11.0 s in one run, and 10,600 packets a second in place of 22,400.
That run's blackout also took 41.5 s, without a storm. The target for the restart is 8 s, and is missed.

## The first leader was deposed

In two of 22 seeds of `FullLinkTest`, the first leader after the blackout lasted 1.2 s or less. Both causes lay in the election, before any patience had been raised.

| Seed | Cause | Rule for a voter that is not yet admitted |
|---|---|---|
| 2 | Two voters stood at once. One passed its pre-vote 50 ms before the other won, and its higher term deposed the winner. | It leaves the election to the favourite, as the arbiter does. |
| 15 | Both followers gave the leader up after 0.4 s, before a poll could tell them that it expected a full link. | It bears 1.6 s of silence, which also keeps the choice of the favourite steady. |

With both rules, none of the 22 fails. The rules were not measured apart, and so few seeds cannot show that the race is gone: a voter that has yet to hear from the favourite still stands.
In seeds 3 to 22, the first leader came about half a second later in the median. We had suspected recent changes to health and checkpoints, but neither trace involves them.
