# Measuring blind time without adding to it

**Problem.** Blind time ends when a client has an acknowledged write and a right last-hour answer for every region. There
are 6,000 regions, and the goal for a planned move is 0.1 s.

| Option | Why not, or why |
|---|---|
| Read it off the ordinary load | A collector writes once a second, most farms are queried rarely, and with 1.4 farms a region a quarter of the regions have no farm at all |
| One write and one query for each region, at the fault | 12,000 requests at once, twelve seconds' worth of the query load. The probe would measure itself. |
| Probe only the victim's regions | Assumes the answer for storage nodes, and means nothing for a disk node, a gateway or a host |
| For each tenant one write that spans its regions, and one query for each table | Chosen: 240 requests. A 204 means that all lines are durable and a query is whole or an error, so each speaks for all of its regions. |

The probe finds a farm name for each region beforehand, by writing under made-up names and reading the `Tallow-Regions`
header, so it knows nothing of the hash function. Its queries cover the real farms' rows as well as its own.

A stalled gateway would hold the probe for the client's whole time-out, which says more about the client than about the
cluster. The first version asked a second gateway after 250 ms. That doubled the probes during every real failover,
and still hung when both gateways were on the dead host. Now the probe pings the slow gateway, and moves on only if that
goes unanswered too.

For faults made from outside, the time in the file can be earlier than the harm. The first probe after it would then succeed
and report almost nothing. The longest probe of the next 30 s therefore counts too.

**A wrong guess.** For outside faults the probes first ran five times a second throughout, on the belief that a round was
cheap. A round touches every region twice. At the reference load on 25 hosts that took the hosts to 85% CPU and inflated the
blind time that it was measuring. The rate buys nothing: a probe begun at any moment of an outage ends with it. They now run once a second,
spread out, and only after the steady stretch.
