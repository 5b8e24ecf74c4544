# A write at its gateway

**Problem.** Parsing and inflating were only about a third of a gateway's time for a farm's write, and a fifteenth for one device's row. The rest was the way there and back.
[Sockets without the pipeline](sockets-without-the-pipeline.md) has the method and the transport's part. This entry has the gateway's own changes.

## HTTP

Netty's decoder makes objects of all that it is given, so four helper classes existed only to hold it back and to charge for it. The options were:

- *Remember a connection's last head, and use the library on a miss.* That is two paths, and a proxy that mixes its clients would always miss. It was not built.
- *Read the head ourselves.* It stays bytes, and a header becomes a string only when somebody asks for it. This was chosen.

A parser of our own can disagree with a proxy about where a request ends. So it takes a strict subset of HTTP/1.1, and `RequestParsingTest` compares it with Netty's decoder on 20,000 damaged requests.
That comparison found four places where the first draft took what Netty refuses. In one, a skipped trailer swallowed the next request's first line.

A connection now has one memory account in place of three, and one timer looks at all connections in place of one for each.

## One object

`PendingWrite` extends `WriteDelivery`, so a write has one object, one future and at most one timer through all its rounds. `Window` only counts its places until it is half full.

| Milliseconds of a gateway for each farm's write | Before | After |
|---|---|---|
| The transport alone | 1.41 | 1.14 |
| The transport and HTTP, in another run | 0.61 | 0.49 |
| 0.4.0, against those and the one object, in a third run | 1.27 | 0.93 |
| In that run, also codecs with constant tags and repeated tags | 0.93 | 0.86 |

So HTTP's own gain is within the noise for writes of 60 kB, which was a wrong guess. The one object was not timed alone. With 15,000 devices on two gateways, the first three changes together took a gateway from 98 to 69 µs a write.
Nearly half of what is left there is the kernel's.

**The rewrite did not leave less code.** With the transport it added about 1,200 lines, mostly in place of code in the library.

## 60,000 small requests a second

The machine allows 20,000 open files, so a throw-away generator had 15,000 connections each offer four rows a second. It skipped a row while the last was unanswered, and checked only the replies' status.
It shared twelve cores with four gateways, six storage nodes and four disk nodes. Each build ran once, for 10 s after 25 s of load.

| | Writes a second | p50, ms | p99, ms | Gateway, µs | Storage, µs | Disks, µs |
|---|---|---|---|---|---|---|
| 0.4.0 | 26,700 | 381 | 914 | 189 | 51 | 41 |
| 0d34a4e5 | 51,200 | 66 | 521 | 65 | 30 | 26 |

Neither kept up, and what limited the new build is not known. `tallow bench devices` with 60,000 devices stored every row, but its generator ran out of open files, so that run's times mean nothing.

## Parsing

These are nanoseconds a line with warm caches, for a table of four regions. Each is the best of 60 rounds in the better of two runs.

| | Narrow | TSBS | 20 short floats | Half of them long |
|---|---|---|---|---|
| Before | 134 | 411 | 464 | 973 |
| Tags that repeat the line before are reused, and the first tag finds the region | 109 | 417 | 419 | 914 |
| Floats of 16 to 18 digits are rounded from the digits already read | 105 | 404 | 404 | 679 |

Remembering series across requests was not built. A gateway sees hundreds of thousands, so a look-up would miss the caches, where reading a tag takes about 25 ns.
The JVM's usual limits on inlining gained 3 to 8% here, which is too little for their cost in compiling.

## Where the slowest writes wait

One run had 28% of the reference load, with queries, on nine cores. A throw-away build noted the time of each stage, in milliseconds:

| Writes | For the loop | At the door | Being parsed | For the poll (S9) | Storage and disks |
|---|---|---|---|---|---|
| The middle fifth | 0.07 | 0.01 | 0.5 | 0.1 | 2.4 |
| From p90 to p97 | 3.1 | 0.5 | 1.8 | 2.7 | 12.8 |
| From p98 to p99.5 | 7.3 | 0.2 | 6.0 | 4.0 | 32.1 |

The slow writes are of the usual size, and their median arrival is 4 ms after the clock's tick. We had suspected that the door narrows after each burst, but it adds almost nothing.
Every other stage grows, as it would if the burst were short of cores. So the tail should fall with the cost of a write, above all on storage and disk nodes.
