# Three hundred hosts

## The questions

Sixty hosts make three cells, and stand-ins have neither data nor cores of their own. So nothing has yet shown:

1. Whether fifteen real cells form, and stay without a storm under 7.5 million samples and 3,750 schema changes a minute. The run on 1,000 hosts waits for that.
2. Whether the leader's traffic, a host's sockets and the processor time of a sample grow from 60 hosts to 300, now that tenants keep to few cells. That needs more than four cells.
3. Whether a rack of 20 hosts spreads over the survivors, and how long a blackout takes when every start has one core.

It takes 300 hosts and nine generators: 409 cores, for 29 minutes at most.
