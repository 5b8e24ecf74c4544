# Fencing instead of timed leases

**Problem.** A storage node that stalls for 20 s and wakes must acknowledge nothing that is lost and answer nothing stale, and its
regions must serve again within seconds.

**Options.** A timed lease lets the owner serve until its own clock says stop, and makes the coordinator wait the lease out. The
wait is blind time, so leases must be short; short leases need a coordinator that is always there to renew them; and a pause
between the check of the clock and the write defeats them anyway. We did not build it: it cannot meet "writes and queries go on
with all coordinators down for a minute" and "serve within 3 s" together.

With fencing, the disks refuse the old owner. A time-out only decides when to try, so a wrong guess costs a failover and nothing
else. A seal took 3.6 ms warm, and 24 ms the first time in a process (`LogBenchmark`, loopback, a busy shared machine). The price
is a round to the disks before each query (S13), and that a failover needs disks that can vouch.

## The fence is not stored

A synced fence would put a disk write on the blind path, and would still be lost with a rolled-back disk. Instead a segment names
each replica's boot id. A restart forgets the fence and shuts out the segment in the same stroke.

## A roll whose answer is lost

The first draft of the roll message said "seal at my last acknowledged entry, and give me new disks". If the answer is lost, the
writer can acknowledge nothing more: the seal may have committed below it, and it does not know the next disks. Coordinators
dying at that moment would stop writes, and a dying host makes every writer roll just when it may have taken the leader along.

| Option | Verdict |
|---|---|
| Stall until the coordinator answers | Breaks the target above |
| Open the next segment in one entry, and seal the old one in a second | Safe, but a failover must then fence two segments and work out where they meet |
| Learn the disks first, propose one entry, and need a quorum of both segments until it is answered | Chosen. S11 stays as written, and the coordinator stays simple |

This is cheap because a disk stores entries by lease and number, not by segment: a replica that is in both segments gets each
entry once.

## How we know that the tests bite

We broke the code in 18 ways, one at a time: acknowledging on one copy, no fence, no boot check, trusting a restarted replica,
no tail copy, either quorum alone during a roll, a late reply counted for a new round, each sync left out, and more. The disk
module's tests caught 16. The two survivors were the folder sync after an object's rename, and the sync at start of what a killed
process left in the page cache. The first was hidden by a test that cut the power only once, and happened to keep the name. Each
now has a test that fails without it.
