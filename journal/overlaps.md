# Statements that overlap

The simulator's SQL tenants send one statement at a time, and most clients of `tallow check promises` have tables of their own.
So neither met the moments that the rules of 0.5.1 for blocks, snapshots, NULLs and lost locks are about.

An overlap is a short script that holds a statement at such a moment, while another client acts. The scripts are written once, against `Rig`.
`OverlapsTest` runs them on four seeds, and `tallow check overlaps` on real processes.

## Planted faults

Each was a small patch to a copy of one class. The simulator ran them one at a time. On real processes several shared one run, and each broke the script for its own rule.

| Rule | Planted fault | Simulator | `tallow check` |
|---|---|---|---|
| S1 | A step's changes are not checked first | `OverlapsTest` | **Missed** in one run |
| S5 | The rest of a write follows a rename | `BlockCommitTest` | Not tried |
| S6 | A region confirms before its earlier writes are applied | `OverlapsTest` | `overlaps` |
| S6 | A new table keeps the TTL that its gateway read from the database | `OverlapsTest`, `DatabaseTtlTest` | Not tried |
| S10 | A log that is one replica short takes two syncs | `SecondFailureTest` | Not tried |
| S12 | A seal leaves out a holder, though the others cannot vouch | `LargePacketLossTest` | No check |
| S14 | A quorum of 3/3 records no missed objects | `ThreeCopiesTest` | No check |
| S14 | A peer vouches before it has caught up | `ThreeCopiesTest` | No check |
| S15 | Three coordinators ignore a disk node that has seen a later catalog | `OldCatalogTest` | `lost-disks` |
| S18 | No tickets before cluster version 5 | `LateChangeTest`, `LateCommandTest` | No check |
| S19 | The rows that a block read are not compared | `OverlapsTest` | `overlaps` |
| S19 | A new constraint ignores writes since its check | `OverlapsTest` | `overlaps` |
| S19 | A block commits without asking its gateway | `OverlapsTest` | `overlaps` |
| S19 | A reload commits without asking its gateway | `OverlapsTest` | `overlaps` |
| S19 | A block commits without room | `BlockCommitTest` | `full-disks` |
| S19 | A late copy of a block's rows passes the next hold | `BlockCommitTest` | No check |
| S20 | The owner stages its present rows, and not the snapshot's | `OverlapsTest` | Not tried |
| S20 | Writes since the snapshot are not kept | `OverlapsTest` | `overlaps` |
| S20 | A write that relied on a value is not noted | `OverlapsTest` | `overlaps` |
| S20 | A later correction is not noted | `OverlapsTest` | `overlaps` |
| S20 | The last check always passes | `OverlapsTest` | `overlaps` |
| S20 | Owners do not pause for a snapshot | `OverlapsTest` | **Missed** in one run |
| S20 | The snapshot holds only the corrected table | `CorrectedSnapshotsTest` | No check |
| S20 | A scan reads a correction half done | `HalfSettledTest` | No check |
| S20 | The second reading ignores a changed condition | `OverlapsTest` | `overlaps` |
| S21 | An unlock of a lost lock counts as confirmed | `OverlapsTest` | `overlaps` |
| S21 | An unanswered unlock counts as confirmed | `OverlapsTest` | `overlaps` |
| S22 | A block ignores sealed times | `OverlapsTest` | `overlaps` |
| S22 | An owner takes a row of a sealed bucket | `OverlapsTest` | `overlaps` |
| S22 | A gateway forgets the closed times | `OverlapsTest` | **Missed** in one run |
| S23 | The owner does not look up a NULL's field | `OverlapsTest` | `overlaps` |
| S23 | The owner ignores other writes to the row | `OverlapsTest` | `overlaps` |
| S23 | The owner ignores a correction under way | `OverlapsTest` | `overlaps` |
| S23 | A query does not wait for a staged write | `OverlapsTest`, `FailedClearingTest` | `overlaps` |

The simulator has no arbiter. `FourVotersModelTest` plants the fault of an arbiter whose word counts before it has joined (S15).

## What failed

- Pausing the gateway of a lock's holder. A real gateway closes its clients' connections after a stall, so the script cuts it off instead.
- Repeating messages at random, to bring a late copy of a block's rows. Four seeds missed that fault, so the script was dropped.
- Renaming a table while a change of its view's TTL queues, to reach the check of S1. The change simply succeeded. A name that becomes a view's meanwhile does reach it.
- Tables without a time column, to show a missing pause. Two scripts missed it with them, and the second caught it on every seed once its tables had one.
- Stalling one owner, and then the disks, while a correction is put into effect. No run read it half done, so the script was dropped.
