# Serving from the archive

This is the third of four steps, after [the continuous archive](a-continuous-archive.md). The rules are S29 and S30.

## The problem

A restore served nothing until it had copied everything, so the outage after a site's loss grew with the history. A planned move also lost the 10 to 20 s since the last round.

## Where the places live

| Option | Why not |
|---|---|
| The disk nodes fetch an object when it is first asked for | They would need the bucket's keys, and repair could no longer tell a lost object from one that was never there |
| The catalog names each region's listing | Nothing would say which objects have arrived. A read could only try the disks first, and would hide a lost object. |
| **A section of the manifest gives each remote object's place** | Chosen. Splits, heirs and failovers inherit it with no rule of their own, and tiering can add places to the same section. |

The plan gave each fetched object a new name, since a disk node never takes back a name that it has heard is garbage. But a remote object is in the manifest, and so was never garbage. It keeps its name, its masks and its cached pages, and the cluster's own archive need not upload it.
Tiering will drop local copies, and so must rename an object that it brings back.

Compaction treats the runs up to the last remote one as it treats those that a correction holds. Newer runs still merge, so a fetch of days does not pile them up.
A region with remote objects stores no totals by minute at a flush, since late rows would make that flush read the bucket. Its failovers are therefore slower until it has fetched.

## Knowing that the fetch is over

Owners fetch by themselves, so the leader sends nothing for any region. The first design ended the procedure once all owners reported nothing left.
**That was wrong: a dropped table has no owner.** Its claim would have gone, pruning would have deleted its files, and `UNDROP` would have brought back a table without them.

A flag in the catalog would have had to pass through every commit, split and salvage. The procedure instead reads every committed manifest once, at the end. The price is that a dropped table holds up pruning for its undrop window.

## Claims and loans

An attach has a claim of its own, and not a history, since a cluster may attach without archiving. The same rule then stops pruning at the first site, at the second, and at any third.

The second site must archive at once, and cannot first upload years again. So its rounds borrow the remote objects' files. Pruning had marked only each history's floor, which is not enough if the archive began before the attach.
Reading all 120,000 rounds of 14 days was too slow, so a round that borrows also writes a small loan, and pruning reads those.

## The hand-over

| Option | Why not |
|---|---|
| Gateways refuse writes | A gateway that is cut off goes on, and nothing can fence it |
| A mark on every region | It sends orders for each region, and its rollback is as large |
| **Each lease refuses** | Chosen. A lease either confirms or is sealed, and a new one hears with its grant. |

The refusal has an error code of its own. As a plain 503 it would have counted as a write in doubt, and the gateway would have repeated it until its deadline.
A cancellation does not look for another site's claim: the bucket's outage is the likeliest reason to cancel.

## What the tests caught

Each of these planted faults fails a test: a fetch that stores nothing, a lost claim, lost loans, and a lease that goes on taking writes.
Reading the code beside the change found that a correction's wait for compactions would have looped for ever on masks of remote objects.

Fetches and rounds share 16 MB and a hundredth of the heap. With a link of 4 kB/s for large objects, the second site finished no round in 88 s. A round's copy waits for the fetches that have begun, which is the likely cause.

## Figures

One run, on nine quiet cores that also ran MinIO. `tallow bench fleet --scale 0.15 --regions 6000 --stored 120 --duration 90 --queries 100` wrote the archive: the reference load's regions, at 15% of its samples, in 192 MB.
A new cluster of three hosts and 8 GB then attached it.

| From the start of the attach | |
|---|---|
| The command returns, and all 5,999 regions serve | 27.4 s |
| Each of the 210 tables has answered a last-hour count | 28.9 s |
| Nothing is left to fetch | 30.0 s |

That history was four minutes long, so the run times the regions and their logs. A long history adds only larger manifests and listings, which was not measured. Neither was the full rate of samples, or what the budget changes.

With real clusters and MinIO, five hand-overs amid statements and a killed storage node took 9 to 13 s. The two whose attached copies were compared had every acknowledged write.
The attached database then took 60 random statements in all, amid splits and killed nodes, and equalled a copied twin after each. With the bucket cut off, writes, a flush and a last-hour query went on.

A backup of 5,000 small unflushed tables to MinIO took 84 s, on three cores that other work kept full. On [nine quiet ones](backups-of-one-checkpoint.md) it takes about 20 s.

## What remains

- **`local_for`.** It must page the manifest, whose section grows by a place for each object. It also needs a policy in `RemoteFetcher`, which now fetches everything, and a claim that lasts.
- A region reads its log's pieces one after another, two requests for each round since its last flush. At 30 ms a request that should cost about 2 s for each 64 regions. Only a local store was measured.
- A write into a span that a raised TTL has regained needs the expired rows purged first. A compaction does that, and none reads a remote object, since a silent archive then stopped flushes. So the write gets a 503 until its region is fetched (`AttachTest`). Masking those rows, as a correction does, would need no read. That was [done later](bugs/a-raised-ttl-waited-for-the-fetch.md).
- An attach does not check that the disks have room for the history.
- Nothing reads the archive's objects back before they are needed.
