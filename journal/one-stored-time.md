# One stored time for all expiry

## The problem

A lone host that starts a year ahead has the same disk and clock as one that was off for a year. Release 0.5.1 believed the clock, and then tried to limit the harm:
regions proved a time from their newest row, reported doubts with each command, and tables got provisional limits that the leader could lower again.
Each fix left a case open. The README had three entries, with eight tests and two scripts that were expected to fail.

Separately, a storage node could not know whether the clocks had leapt before it started. So it deleted nothing in a region that it had been given until it had run for an undrop window.

## The decision

The two cases cannot be told apart, so choose the side that destroys nothing. The leader stores the time, and a lone host goes on from it. Hidden rows that may be live then do not exist, and neither does the code that protected them.

| Question | Options | Chosen, and why |
|---|---|---|
| Where is it stored? | A change of the catalog at version 6; a hint in every Raft entry | The hint. It works at version 5, moves no catalog index, and commits with whatever was decided by it. An entry of 0.5.1 lacks it, which voids a stale value after going back. |
| How does a crash revive no row? | Expire only by the committed value; let nodes run a fixed lead past it | A lead of 10 s. The first needs a sync each second on an idle laptop, and makes every TTL a second or two late. The price is that a start may skip 10 s. |
| Which gaps count at once? | Under a second; under a minute | A minute. Otherwise every ordinary restart would delay expiry for a day. |
| What if the clock goes back? | Follow it; run on; stand still | Stand still. Following shows what is left of deleted rows. Running on expires rows early for ever if the first clock was the wrong one. |
| Who remembers leaps? | Each process; the stored value | The stored value, so a new owner knows them too. |
| By which time do compactions and views work? | The cluster's time; the host's clock | The clock, with TTLs lengthened by the lag. By the cluster's time, a view stored none of the buckets after a weekend (`viewsStoreNewBucketsWhileTheTimeLags`). |
| How are drops dated while the time lags? | By the clock; by the cluster's time | The cluster's time, and a leap that catches up does not count towards a window. By the clock, a shorter TTL would free nothing for the whole lag. |

The stored value keeps eight leaps, and joins two when a ninth comes. With a leap every two minutes and a window of an hour, a model of 3,000 leaps gave these longest waits:

| Joins the pair with the least | Windows |
|---|---|
| Size times distance | 41 |
| Distance over age | 13.5 |
| Size times distance, over the square of the age | 6.6 |

## What it costs

A box that nobody looks after keeps rows for longer, by the sum of its outages. With a TTL of a day, one weekend triples its data. The alert `ClockInDoubt` is the only remedy.
Fresh rows are no witness for the clock, since a laptop's collector shares it.

A cluster without tables believes any clock. If that was ahead and is mended later, the time stands, and writes that only it calls expired get a 503 until an operator confirms.

## Wrong guesses

- **Windows can end by the settled time everywhere.** Three tests of several hosts hold that agreed clocks end a window. Those date a drop rightly, so only a lone host's leaps are left out.
  The first version asked whether the cluster has one host *now*, so a second host's arrival ended every window. Each leap now records it.
- **The newest row is a safe start for an upgrade.** A model-run outside test showed both errors. One row written under a fast clock vouched for it, and the first compaction deleted everything.
  And a `DELETE` later than the newest row had passed over rows that then showed. An upgrade now deletes nothing for a window, and hides by the last recorded change while it deletes by the rows for a day more.
- **A stored time always exists after the first.** `accept-loss` brings back an older one, so it starts from the regions too.
- **Nothing changes on several hosts.** With its only other host down, a restarted leader still hid no row. It now sends the stored time as a lower bound.
- **A request that is marked as a hint passes at version 5.** Only components did, so the first upgraded server refused `tallow clock confirm`.

## The soak

`tallow check soak --minutes 24`, one run each, on four cores that other tests shared. The bulk table keeps the default window of an hour, and the balancer moved its regions in both runs.

| Build | Disk nodes' peak in the middle and last third | Verdict |
|---|---|---|
| 0.5.1 | 580 and 804 MB. It was level near 350 MB until the first such move, and then rose steadily. | Fails |
| With the stored time | 529 and 536 MB | Disk use passes. The run fails on the gateways' resident memory, which rose from 364 to 511 MB and fell to 405 MB in its last three minutes, while their live heap stayed at about 50 MB. Builds shared its cores then; the cause was not traced. |

An earlier run with the stored time passed with 525 and 470 MB. The whole hour was not run.

## Planted faults

| Fault | Caught by |
|---|---|
| A lone host believes any jump | `tallow check lone-host`; 22 of 24 seeds of `LoneHostModelTest`; 27 of 37 cases of `FastLoneHostTest` |
| A new process waits a window | `ExpiryBoundariesTest.aNewOwnerDeletesExpiredRowsWithoutWaitingForAWindow` |
| Deletion ignores leaps; upkeep goes by the cluster's time; a catching up ends windows; provisional limits stay | `LoneHostTimeTest` |
| A start does not skip the lead | Not the simulator, whose restart takes longer than the time between two entries. `LoneClockTest` now holds it. |
