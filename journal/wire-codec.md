# Messages as positional records, on our own frames

## Problem

At the reference load a storage node handles some 30 requests a second, and wakes for each with cold caches. So the cost of a
message is not its bytes but the amount of code that it passes through, and that cost is paid by about a hundred processes.

## Transport

The design named gRPC and Protocol Buffers. They were dropped before being built, by argument: messages would need a second
definition beside the sealed records that the logic and the simulator use, and a call would cross threads twice. Instead a call is a
length-prefixed frame on a Netty connection that belongs to the node's own loop. What had to be written with it:

- Four exact kinds of failure. Only "connection refused" proves that a process is gone, and only a request that was never written
  may be sent again (S9). So requests wait for the peer's hello, which also carries the version and the cluster's id.
- A limit of 32 MB queued on a connection, and a second connection for bulk transfers, so that an append never waits behind an object.
- A 4 s limit on unacknowledged bytes, since the kernel's doubling retries would outlast a healed partition.

## Codec

Jackson's Smile came first, because it needed no code. A profile of the fleet benchmark at scale 0.05 then showed where a storage
node's loop spent its time: 18% in the kernel, 16% in Netty, 13% in Jackson, 12% in the JDK, and 8% in Tallow's engine and storage
code. The first guess, that system calls dominated, was wrong: 88% of all CPU time was in user space.

The alternative writes a record's components in order, with no names, through method handles found by reflection. Both ran at the
same time on a shared machine (load average 42 on 32 cores), at scale 0.05 with an hour stored, once.

| | Smile, with large arrays attached (963a82c) | Positional (7582d10) |
|---|---|---|
| Storage loops, cores | 0.145 | 0.127 |
| Disk loops | 0.097 | 0.086 |
| Gateway loop | 0.121 | 0.109 |
| Whole cluster | 0.751 | 0.700 |
| One turbine's last hour, p50 | 4.08 ms | 3.65 ms |
| Write, p50 / p99 | 6.02 / 22.1 ms | 5.66 / 22.3 ms |

Two more positional clusters in the same run, with other collectors, agreed to within 0.002 cores on each kind of loop.

A tenth of every loop was judged worth about 580 lines, although it is plumbing that a library could do. The price is a stricter rule:
a component may be added only at a record's end. Stored state keeps Smile, where names and tolerance matter more than speed.

Netty's pooled allocator was tried in place of its adaptive one, whose chunk lookup showed in the profile. It was no better: 1.00
cores against 0.91.
