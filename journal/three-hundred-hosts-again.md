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
| Each caller draws at random | Nearly all 300 |
| Each ranks all candidates by a hash of the pair | Not built. It agrees as well, but sorts once for each silent peer, and a rack has 60. |
| **One ring of hashed addresses, of which the next 32 are tried in turn** | At most 32. It sorts once a tick. |

Callers know different peers, so real ones agree only in part. On real hosts the busiest small host's sockets fell from 2,186 to 972, and blind time from 16 to 24 s to 3 to 4. That run also had the limit on the excuse, which matters only after 10 s.
The price is that all callers of a host that is really cut off share one or two relays for each of its nodes.
