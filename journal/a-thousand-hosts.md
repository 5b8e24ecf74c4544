# A thousand hosts

## The questions

The one earlier run of this size collapsed while it loaded its history. Stand-ins have no rows and no cores of their own, and [300 hosts](three-hundred-hosts.md) have a third of the cells. So only the full size can show:

1. Whether 49 cells form and carry 24 million samples a second without a storm, with every answer right.
2. What grows from 300 hosts: a sample's cost, the percentiles, a host's sockets, and the leader's loop and link.
3. Where the time goes in each fault, and which hosts are last.

At most 1,000 machines can be had, so 971 are hosts and 29 are generators.
