# A write appeared after its 503

**What happened.** Three of four disk nodes were paused. A write entered its owner's log, and got a 503 at its deadline. A later query missed its rows, which
appeared when the disks woke. A block's `DELETE`, which lists its rows by a query, missed them too. S9 kept late tries out of the log, and said nothing
about a try that was already in it. The simulator's checker let a failed write take effect at any later time, so it saw nothing.

**The rule.** A gateway reports failure for a try that may have arrived only at the try's deadline, or once the region's epoch has risen. The owner knows that
deadline on its own clock. So a read waits for its region's writes that are in the log and past their deadline (`Regions.readable`).

| Option | Why not |
|---|---|
| Take the entry back | A replica may have synced it, and a seal would keep it |
| Wait only for writes that the gateway has cancelled | The cancellation is lost when the link is cut |
| Wait for every write that is in the log | It needs no deadline, but a query over many regions would nearly always wait for a sync, and any query on the clock's tick for the whole burst |

The deadline adds no assumption. A try that is held up in the network is already kept out by the same comparison, which needs the two monotonic clocks to run at the same rate.

**A second way to the same result,** found by reading: when one owner answered with a final error, the gateway failed the write at once, while its calls to other owners
were still under way. It now waits for them.

**The first fix stopped queries on full disks.** A write that full disks refuse stayed in the log until there was room, and reads waited with it. `DiskRepairTest` showed it.
Taking the entry back is safe only if every replica has refused every try, but disks fill one after another, so usually some have it. Instead, an owner whose disks
refuse entries takes no new writes, and marks those in its log as overdue once their deadline has passed. A disk stores overdue entries in its reserve.
An empty append asks whether there is room again.

**Tests.** The invariant `FAILED_WRITES_ARE_SETTLED` runs in every simulation. It caught the old code in three of three seeds of `HeldWriteTest`, as did the two direct tests there.
