# Tenants in few cells

## The problem

A tenant's nodes were the emptiest of the whole cluster, so it was in nearly as many cells as it had nodes. A query of a whole tenant asks every disk node of its owners' logs, and its changes pass through the deputy of each cell. Both grew with the cluster.

## Options

A made-up fleet of 400 hosts in 17 cells got 150 tenants of Zipf-distributed sizes, with 14,700 regions. For the last two rows, each tenant's regions were given a load from a log-normal distribution with a sigma of 0.7, fifty times over. The balancer did not see that load.

| | The emptiest of all | **The emptiest of its cells, if not above average** |
|---|---|---|
| A tenant on 62 nodes: cells; disk nodes of its logs | 16.6; 221 | 4.4; 88 |
| On 15 nodes | 14.8; 60 | 1.0; 23 |
| Regions on a node | 35 to 43 | 35 to 45 |
| The busiest node, against the average | 2.0 | 2.0 |
| The busiest cell | 1.12 | 1.52 |

We chose the second, since a large query makes half the calls, and no more as the cluster grows. The price is in the last row: a hot tenant's writes fall on fewer disk nodes, and relief within its cell has less room.
Clusters of up to four cells place as before. No real hosts have run this.

## What it does not do

- Tenants that are already scattered stay so, and dividing a cell doubles its tenants' cells.
- It does not bound a host's connections. Every gateway serves every tenant, and so has five connections to each host. Only clients that keep a tenant to few gateways, or gateways that pass requests to each other, would change that.
