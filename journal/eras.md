# Eras: naming the history that was given up

This follows [accepting a loss](accepting-a-loss.md).

**Problem.** After `accept-loss`, nothing told the abandoned history from the new one, and the leader worked on the older catalog while it waited for the disks. Outside tests found eight ways in which that lost rows, showed wrong ones, or hung.

## The voters

| Option | Verdict |
|---|---|
| Tell operators to empty the arbiter | A warning. A coordinator with a later folder does the same harm. |
| Skip Raft's terms | A late voter can then not win, but keeps the state that it has applied. |
| Let a voter keep its log if that is not ahead of the leader's | Wrong. The usual path is a start that is refused as outdated, and that start commits entries under terms which the lost history has used. A shorter log can thus be forked too. |
| A command that accepts on one folder, offline | Sound, but the operator must then empty all other voters, and the documented steps would break. |
| **The coordinators pick one log before Ratis starts, and all other voters join empty** | Chosen. The steps stay as they were. |

The price is that all three coordinators must run, where two and the arbiter used to do. With fewer, the voters that joined empty could elect one of themselves.
For the same reason the arbiter's log is never picked: three empty coordinators would not wait for it. An operator can copy it to a coordinator.

A voter that founds an era does not count as refilling, since its empty log is all that it has ever had there. Otherwise the coordinators would wait for a late arbiter.

The era is not in `Hello`, because commands and other nodes must reach a voter of any era. Other nodes need none. The skip of ids and indexes and the restart of the disk nodes fence them, and no leader of the old era can run once all coordinators have restarted.

An ordinary start asks nobody, so that it is no slower. A coordinator that returns with the abandoned history therefore learns of the era only while it runs. It exits, and joins at its next start.

**Eras first had no order,** and a voter followed any that two peers had ever shown. An outside test put folders from between two acceptances back, and the current coordinators gave up their logs. An era's high bits now count its acceptances, and no coordinator goes back to fewer.

**An era first bound everyone as soon as it was drawn.** But its salvage can be refused, and the operator may then find a longer log. So only founders join before the salvage, and they choose again when they all restart.

A coordinator on an empty folder also went ahead when no peer answered, and then never took part. It now waits for an answer.

## What may run

The salvage is due while the catalog lacks its log's era. That one comparison replaces the guard's rules on who removes the file and when.

We first meant to hold procedures only after an acceptance. But the start before it, which finds the folder outdated, resumes the same restore and purges the same table. So every leader holds them until its catalog is confirmed.
A host's snapshot has an old coordinator *and* an old disk node, so the first disk's word is not enough for that. The leader waits for a second host, or 3 s.

If the only disk nodes that run for those 3 s are old or empty, procedures do run on an outdated catalog. Nothing that the leader can reach then knows better, and waiting for good would stop a cluster whose other disks are gone. `LossAmidProceduresTest` plants just this.

## Silent disk nodes

Disk nodes behind a cut look like stopped ones. A write needs disks on two hosts, so one silent host can acknowledge nothing, and holds no only copy. For more, the operator must name them.

Disk nodes that the older folder lacks, and that never call, cannot be known of. They could make a quorum with one silent host, but only if the operator has left them all running. Asking for a name in every case would close only part of that hole, since two unknown nodes need no known one.

## Empty or purged

| Option | Verdict |
|---|---|
| Refuse each region with a trimmed log and no manifest | Most tables have some region without a row. |
| Refuse only tables without any file | Built. It refused empty tables, and one whose first rows were still in the log. Five existing simulated cases failed. |
| Every region writes a manifest before its log is trimmed | Exact, but each empty region would cost a flush and an object. |
| Record deleted folders | They grow without bound, and a table that was never flushed had none. |
| **Each disk node stores the regions of its last duties** | Chosen. It is one small file. |

Duties for regions come every 20 s, but a log can be trimmed within 2 s. So the duties for logs say when a region has left, and the node then renews its roster at once. Disks of earlier releases have no roster, and then a table without files is refused.
