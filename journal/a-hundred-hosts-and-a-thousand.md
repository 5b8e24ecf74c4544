# A hundred hosts, and a thousand

## The questions

One machine has run `bin/many-hosts` with eight hosts, and the coordinators under stand-ins for 1,000. That leaves questions which only more machines can answer.

1. With TLS, 100 hosts and real losses of power, is every answer right, and how long is the cluster blind? Does it come back from a blackout after which one host stays down?
2. What do a sample and a request cost there? That is the baseline for the next question.
3. From 100 hosts to 1,000, what grows? Does the storm of connections after a blackout end?

The first two need 100 hosts and three generators: 139 cores for about 20 minutes. The third is asked only once they pass.
