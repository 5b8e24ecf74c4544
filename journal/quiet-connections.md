# Quiet connections

## The problem

Both ends of every connection had the kernel's keep-alive: after 20 s of silence, and after 1 s on a bulk connection. In a prototype's count, keep-alives and their answers were a sixth of all packets of eight real hosts, and left a leader of 1,000 stand-in hosts in bursts of up to 9,400.

Losses also closed connections. With `TCP_USER_TIMEOUT` at 4 s, Linux gives up an idle connection at the first probe that stays unanswered. So a full link cost a coordinator the connections that it keeps for the next election.

## Options

| Option | Outcome |
|---|---|
| Turn keep-alives off, as the prototype did | Rejected. Tunnels and firewalls forget idle paths, and [a query hangs](bugs/query-hung-on-half-open-connection.md) on a half-open connection. |
| Give each socket a random idle time | Rejected on paper. The kernel rounds such timers to a second or so, each connection still sends its own, and one loss still closes it. |
| Call `Ping` | Rejected on paper. It takes a reply too, and the handler on a disk node's connections for appends does not know it. |
| **Cancel a call that was never made** | Chosen. Every release ignores that frame, so it needs no cluster version. TCP sends it again until it is acknowledged. |

The caller sends one for each idle host every 15 to 25 s, on the connection that has been silent longest. Each connection gets one after two minutes at the latest.
Connections without pings get one each second while calls wait. That now includes those for appends. The kernel's keep-alive stays, after five minutes, for a receiver whose caller is gone.

## Figures

One caller had an ordinary and a bulk connection to each of 1,000 nodes on 500 loopback addresses, in a network namespace of its own. Each column is one run: an idle minute, and then a minute in which a tenth of all packets were dropped.

| | Before | After |
|---|---|---|
| Packets a second | 2,245 | 45 |
| The most in a tenth of a second | 5,488 | 25 |
| Ends of connections that were lost, of 4,000 | 2,247 | 0 |

## The price

- A call that waits on a bulk connection to a dead host fails up to a second later, after 4 to 5 s. Failovers and relays go by pings, which are unchanged.
- An idle connection to a host that has rebooted may stay for over two minutes, if the caller's other connections to that host are busy. The first call on it is reset, and is made again. When a keep-alive ends one connection, the host's other idle ones are tested at once.
- A receiver takes five minutes to notice that an idle caller is gone.
