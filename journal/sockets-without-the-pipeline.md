# Sockets without the pipeline

**Problem.** [The first attempt at a shorter path](a-shorter-path-for-writes.md) removed futures and timers from the transport, and gained no more than the noise.
Its profiles were grouped by our own methods. Grouping a storage node's profile by the library in which each sample lay showed what had been missed:

| Share of a storage node under writes alone | Before | After |
|---|---|---|
| Netty's Java code: pipeline, allocator, reference counts, queues and timers | 34% | 16% |
| Our framing, codecs and health evidence | 14% | 17% |
| The kernel's `epoll`, `send` and `recv` | 21% | 20% |

A node gets a message every few milliseconds, and a small storage node has only the quick compiler. Each message ran through dozens of the library's small methods, which have probably left the caches by then.

**Options.**

- *Our own event loop on `java.nio`.* It would have had to do TLS, connecting, closing and back pressure again. It was not built.
- *Keep the channel, and bypass it for the usual message.* Netty 4.2 lets a loop wrap its poller. `PlainSockets` hears of each event first, and reads into one buffer that all of a loop's sockets share.
  Frames of up to 64 kB are gathered in that buffer and sent with one call. The channel still takes whatever a full socket refuses, larger frames, errors and everything under TLS. This was chosen.

The same commit gives each `Peer` a `Destination`, so that a call makes one future and one look-up in place of three of each. It finds a request's type by hashing in place of a search through all types.
It also lets a request skip the loop's fair queue unless it has to wait. These were timed only together.

**Method.** `tallow bench fleet --scale 0.25 --queries 0 --changes 0` sends 300 writes a second. The builds ran side by side on the same nine cores of a machine whose other cores were overloaded.
The figures are milliseconds of processor time for each write over 20 s, after at least a minute of load. They leave out compiler threads and include idle work.
The same build took 2.3 times as long in one run as in another, so compare only within a run. Two copies of one build differed by at most 3% within a run.

| Run | Build | Gateways | Storage | Disks | Sum |
|---|---|---|---|---|---|
| 1 | facecfaa | 1.41 | 2.60 | 2.58 | 6.58 |
| 1 | With this change alone | 1.14 | 2.12 | 2.12 | 5.39 |
| 2 | facecfaa | 0.61 | 1.23 | 0.98 | 2.83 |
| 2 | Also [lean HTTP](a-write-at-its-gateway.md); two copies | 0.49, 0.48 | 1.10, 1.13 | 0.81, 0.80 | 2.39, 2.41 |

The later builds also hold unrelated commits of the same hours. So the gain is 18% on disk nodes, about 20% on gateways, and between 9 and 18% on storage nodes.

**What else the profile showed.**

- The quick compiler makes each capturing lambda through a call into the JVM, which was 2% of a storage node. An inner class is allocated in line.
- A generated codec went through a shared layout, two arrays and one call site for all components. Each record's codec is now its layout, with its tags as constants.

**What is left.** With queries as well, the transport's Java code is about a tenth of a storage node, and its system calls an eighth. Netty's timers and task queue are about 2%, so they were not replaced.

Connections under TLS still use the pipeline. Two small clusters ran side by side at 8% of the reference load, with queries and only the quick compiler:

| Cores | Gateway | Storage | Disks |
|---|---|---|---|
| Plain | 0.20 | 0.38 | 0.27 |
| TLS and tokens | 0.26 | 0.48 | 0.37 |

The cipher itself was under 5% of a storage node, so most of that difference is the pipeline. `PlainSockets` could call the `SSLEngine` itself once the handshake is over.
That was not built. It must leave key updates, farewells and half-read records to the channel.
