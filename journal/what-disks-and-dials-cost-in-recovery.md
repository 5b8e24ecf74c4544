# What disk nodes and dials cost in a recovery

On 16 cores, a blackout and a rolling restart fill every core, so processor time is blind time. A profile at full size (8 disk nodes, 80 storage nodes, quick compiler only) gave these core-seconds:

| Work | Core-seconds | During |
|---|---|---|
| Reading records for replays | 13 | 50 s of a blackout |
| The journal's scan | 9, of which 3 in the search for a next frame | The same |
| Reading objects | 6 | The same |
| Copying large replies into new direct buffers | 3 | The same |
| Storage nodes' dials and pings | 16 | 96 s of restarts |

The scan's search was a surprise. Each file ends in zeros, or in the stale bytes of the file whose space it took over, and the scan must look through all of them for a later frame. It read a number from a buffer at every byte.
Of the dials whose caller the profile shows, about 45% were pings, 35% were pings for another node, and 20% were requests.

## How it was measured

A cold JVM with a disk node's flags read a copy of that cluster's files: 870 MB of journal with 72,653 entries, and 460 MB of objects. An entry had 12 KB and six records on average.
The figures are milliseconds of the working threads' processor time, for three runs of each version in turn. The machine was overloaded, so no wall times are given. None of these changes was timed alone at full size.

## What was kept

| Change | Work | Before | After |
|---|---|---|---|
| The search looks at every fourth byte, in one array | Scan of one reused file with 45 MB of stale bytes | 657 to 675 | 168 to 180 |
| That, parsing without buffers, and an index that is extended without a search | Scan of the 870 MB | 578 to 598 | 406 to 438 |
| A large entry costs a read of its directory and one of the record, and small ones share an array | Replay of 216,682 records, 413 MB | 1,559 to 1,600, and 113 to 127 of collection | 1,074 to 1,120, and 70 |
| A page's chunks go through one array for each thread | 35,493 reads of up to 8 KB of objects | 1,618 to 2,246, and 59 to 71 of collection | 1,501 to 1,906, and 48 |
| A dial uses no bootstrap, and no second thread for an address in numbers | 100 refused dials, cold | 97 to 100 | 74 to 78 |
| Pings thin out once the port has refused the caller and a relay, and a relay repeats a refusal to pings for one tick | Dials of a dead node in its first second, with 20 callers in the simulator | 320 | 153 |

For objects, only the gain in collection is beyond the noise. The scan makes the same reads as before, so it finds the same unreadable sectors.

The eager pings still go out at ticks 1, 2, 4 and 8, with a search each time after the first. A firewall that rejects connections looks like a dead process, and some other relay may get through it.
The price is that a node which returns within 0.8 s of being missed is pinged up to 0.3 s later. A request to it goes out at once, as before.

## What failed

Netty reuses no buffer of over 1 MB, so each large reply zeroes fresh memory. Both remedies were built and reverted.

| Option | The sender's loop | The receiver's loop |
|---|---|---|
| Send the frame straight to the socket, 64 KB at a time | 592 to 701 became 543 to 637 | 543 to 662 became 750 to 832, probably because it wakes for each piece |
| Build the frame from reused pieces of 512 KB | 554 to 719 became 596 to 625 | 524 to 642 became 662 to 698 |

The size up to which an entry is read whole matters little. From 1 KB to 16 KB the replay took 990 to 1,310 ms, with no clear order.

## What was not built

- **Each record's place and checksum in the index.** Opening entries is still 45% of a replay's reading. The index would nearly double, and at full size come close to its limit, past which a read scans a file again.
- **Reading each entry once for all its regions.** The same six regions usually share an entry, but their pages fill at different entries. Ending all pages together would give a small region many tiny ones.
- **Keeping objects' files open.** Opening, the header and closing are over half of a page's cost. Each deletion, repair and lost file would have to close them, for at most 3 core-seconds.
- **Less work in calm.** Of 14 core-seconds in 10 s, the checks that the journal's file is in place take 0.9, and they guard acknowledged writes. Creating objects' files takes 1.4, nearly all in the kernel. Nothing large is waste.
