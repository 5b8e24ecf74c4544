# A region is its own placement group, and disks repair themselves

**Problem.** There will be millions of objects, and the coordinator must not know them. Yet lost copies must be found and
restored, and garbage deleted, on disks that may have been away for any length of time. These choices were reasoned and then
tested in simulation; we measured no alternative.

## What is placed

| Option | Why not |
|---|---|
| Each object | The coordinator's state grows with the data |
| A fixed number of groups, as in Ceph | A second mapping to keep and resize, and a group's garbage has many owners |
| Each region | Chosen. Its record gains three names, and a flush's commit already compares that record (S14) |

A split would leave two regions sharing objects, and so need reference counts. Hard links hand that to the file system: each child
has its own name for the object, and collects garbage alone. The limit is that a region must fit on one disk, and that balancing
by region count assumes regions of like size.

## Who repairs

Commands such as "copy this" and "delete that" must be remembered for every disk that is away, and say nothing to a disk that
comes back with an old copy of itself. So a disk asks what it should hold, compares digests with its peers, and acts on the
difference. A missed write, an empty disk, an old disk and a failed checksum are then the same case. The coordinator's procedure
only changes names in placements, and waits.

## The last copy

The first plan was for a disk to delete any folder that is not placed on it. That loses data inside the fault model. An object is
on A and C; C is cut off for 30 s and replaced; A is rolled back; C returns, and deletes the only copy.

The coordinator could remember former disks until it is sure of the present ones, but after any restart it cannot be sure. Instead
a disk deletes a live region's folder only when all the present disks confirm that they hold each object in it. No placement
decision can then lose data, which is what lets a disk be given up after only 30 s.

## What went wrong

- The simulator found that a late, repeated link request could meet the parent folder's deletion. The missing file was taken for a
  disk failure, and took a sound disk out of use.
- This and the next two were found by rereading. A disk with a full queue first counted as failed. Under overload every writer would have rolled, and repair would have added to
  the load. A refusal now only slows the writer, unless it lasts two seconds.
- With every disk full, a restarted cluster could not have opened a segment, and so could not have served even queries. Full
  disks are now the last resort for a lease's first segment.
- Handovers waited 30 s for a silent peer, once for each region.
