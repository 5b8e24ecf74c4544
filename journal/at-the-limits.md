# At the limits

An outside test made these runs of commit ae3389020, on 16 cores of a 32-core virtual machine. Other tests used the other cores and the same disk.
**Each ran once, with under 20 minutes stored,** so the times are indications. The questions were written first.

| Size | Load | Nodes: storage, disk, gateways | Hosts | Nodes' cores | Generator's cores |
|---|---|---|---|---|---|
| Half | 1 million samples/s, 7 million series, 3,003 regions | 40, 5, 5 | 5 | 9 | 3 of its own |
| Full | 2 million samples/s, 14 million series, 5,999 regions | 80, 8, 8 | 8 | 13 | Shared with the nodes and a soak |

Half is the largest size tried that fits. The full size did not really fit, and its latencies measure the generator too.

## 1. The archive and alerts

**Question.** With the archive and 1,000 alerts beside the reference load, does the lag stay small through a host's loss? After the site's loss, does a new cluster have every row that was acknowledged by the archive's moment, and how long does its attach take?

**Method.** `tallow bench fleet --seed 72 --alerts 1000 --archive FOLDER --changes-at-fault 40 --fault kill:host` ran with a mock Alertmanager. At half size it also killed the leader's host. The archive was a local folder, not S3.
The load was then resumed, beside 30 writers that noted when each of their rows was acknowledged. A snapshot took the count and one field's sum for each table, farm and 10 s. About 30 s later, every process was killed and the disks deleted.
A new cluster of the same shape ran `tallow restore --all --attach --ttl keep`, and was held against the notes and the snapshot. Then the load went on there, and checked every farm's history.

| | Half | Full |
|---|---|---|
| Worst lag, through the kills, s | 14 | 15 |
| Gaps seen in `system.archive` | 0 | 0 |
| Blind time of a host; of the leader's, s | 1.5; 2.2 | 5.5, with a probe alone at 3.4 |
| Answers checked; wrong | 183,404; 0 | 232,522; 0 |
| False failovers | 0 | 0 |
| Busy cores | 6.2 | 10.0 |
| Writes' p99 in the steady stretch, ms | 414 | 2,933 |
| True alarms that a host's loss resolved, of 20 | 0 | 0 |
| The archive: GB; files; minutes stored | 2.1; 4,270; 12 | 4.3; 8,200; 13 |
| From the moment to the site's loss, s | 9.5 | 3.8 |
| **`restore --all --attach`, s** | **46** | **58** |
| The background fetch, s | 2.5 | 2.9 |
| Noted rows acknowledged by the moment; missing | 5,353; 0 | 7,565; 0 |
| The first lost row was acknowledged after the moment by, ms | 5 | 7 |
| Rows in the snapshot; groups short or with another sum | 31.9 million; 0 | 68.7 million; 0 |
| Answers checked on the new cluster; wrong | 43,401; 0 | 398,031; 0 |

The snapshots ended 19 and 28 s before the moment, so only the noted rows cover the last seconds. The new site raised all 20 alarms, and only then ended the old site's.

**Answer.** The lag stays at 15 s or less, no row was missing, and the attach takes about a minute. Both meet their musts (30 s and 120 s), and miss their goals.

- **The cost seems to miss its target.** At half size, a run with neither archive nor alerts took 4.6 cores, with writes' p99 at 89 ms. With alerts alone it was 5.6 and 132, and with both 6.2 and 414. The target for the archive is a tenth more p99. These were different clusters on a shared disk, so this is a lead.
- **`TallowAlertFailing` comes in storms.** At half size the load's cold start raised 638. **The attach raised 2,000 in its first 16 s,** or two for each alert, probably since alerts run before their tables serve. At full size there were 83 until the first run's end, and 2,348 later, whose times were not kept. All resolved.
  [The attach's storm was a bug](bugs/an-attach-raised-an-alarm-for-every-alert.md). We judge the cold start's to be right, from the code and without a new run. A gateway raises that alarm only after an alert's run has failed twice in a row, a second apart, and cold nodes refuse queries for ten seconds or more. Such an alert watches nothing meanwhile.
  A longer grace would hide a real outage for as long, and one alarm for each gateway would not say which alerts are blind. Alertmanager can group them, so the guide now says that. The 638 alarms' errors were not kept.
- **At full size, the attached cluster did not catch up with its first load within two minutes.** Writes' p99 was 26 s, and the generator ran out of its 20,000 open files, which failed that run. The next run caught up in 22 s.

## 2. Past the highest load

**Question.** If the load is raised until it is no longer carried, and a host is killed then, does the cluster come back, and does any process die? What do one tenant's heavy queries cost the others?

**Method.** At half size, without archive or alerts: `--fault hog --highest 0.25 --duration 20 --calm-under 2000`. Then `--fault surge` tripled the load for 90 s. The leader's host was killed 27 s into it, and started 30 s later.
At full size, with the alerts, the leader's host was killed under the plain load, which was never lowered. Another host was killed 15 s into a surge of 40 s.

| Times the half load | 1 | 1.25 | 1.5 | 1.75 | 2 | 2.25 | 2.5 | 2.75 |
|---|---|---|---|---|---|---|---|---|
| p99, ms | 77 | 87 | 144 | 123 | 153 | 245 | 700 | 3,785, and collectors behind |
| Busy cores, of 9 | 4.8 | 5.4 | 6.5 | 6.0 | 6.6 | 6.9 | 7.5 | 7.9 |

| A host is killed | Half, tripled | Full, 74% busy | Full, tripled |
|---|---|---|---|
| Regions serve again after, s | 2.4 to 3.2, by `system.failovers` | 2.7, by probe | Not measured |
| Served, as multiples of the usual writes; queries | 2.85; 2.13 | | 2.5; 0.18 |
| Caught up (p99 under 1 s), s | 6 after the surge | 27 after the kill | 45 after the surge |
| Longest wait of a request, s | 67 | 8.5 | 88 |
| Other processes that died; other nodes failed over | 0; 0 | 0; 0 | 0; 0 |
| Answers checked; wrong | 156,213; 0 | 139,614; 0 | 169,083; 0 |

In the last run the generator was starved and ran out of open files, so the run failed, and only its last two rows are sound. The benchmark calls the failovers of a host that is killed by hand false.

Beside 1,390 heavy queries in 60 s, the other tenants' p99 was 260 ms, or **3.2 times** their usual. That misses the target of twice.

**Answer.** Nine cores keep p99 under 100 ms up to 1.25 million samples/s, and carry 2.5 million, for 20 s at a time. Past that, a host's loss kills nothing else and spoils no answer, and the cluster comes back once the surge ends.
Recovery under an overload that never ends was not tried. With the archive and alerts at half size, calm (100 ms) came only 90 and 60 s after the kills, but only 18% of the steady seconds had been calm.

## 3. Small heaps, and a soak

**Question.** Do small heaps hold millions of series, and many tables and files? Does anything grow in a soak with the default windows?

**Method.** Four storage nodes, four disk nodes, a gateway and the coordinators shared two cores, with `--silence 3s`. Disk nodes had heaps of 160 MB, and the others 256 MB unless stated.
After each step, counts and sums were checked, then again after a storage node's kill, and after a blackout. Of the small tables, every 97th was checked.

| Stored | Failover, s | Blackout until all regions are open, s | Wrong answers; deaths |
|---|---|---|---|
| 3 million series | 0.5 | 19 | 0; 0 |
| And over 20,250 tables, made until the catalog refused more | 1.8 | 44 | 0; 0 |
| And 250,000 files, counting copies | 0.9 | 41 | 0; 0 |
| 14 million series alone, on storage heaps of 170 MB | 0.3 | 20 | 0; 0 |

A million files was not reached. `/admin/flush` of 10,500 tables did not succeed in 90 s and ended in a 503, and one of 5,250 took over 70 s. A like case is a known issue.

`tallow check soak --minutes 45` ran on two cores, which the full-size generator shared from the 22nd minute to the 44th. It shortens the TTL and the undrop window to three minutes, so **the default undrop window of an hour was not tested.**
It made 147,150 writes, 129,417 queries and 10,090 schema changes, and none was lost or wrong. **It failed,** on two counts:

- 28 violations of promise 4: requests had no reply in 10 s. All time-outs were of requests sent in the first 15 s, on cold nodes. A run of three minutes on eight cores had none.
- Dropped tables grew from 614 to 1,053. Drops rose too, from about 180 a minute to 350, and the count stayed near three minutes' worth. So the purge seems to keep up. The short run reached 1,310 in three minutes; it failed on growth, as a run no longer than the window must.

| Peaks of the middle and last third, MB | Coordinators | Disk nodes | Storage nodes | Gateways |
|---|---|---|---|---|
| Live heap | 148, 170 | 45, 51 | 183, 205 | 65, 69 |
| Resident | 837, 899 | 528, 550 | 901, 954 | 928, 859 |

The leader changed 72 times without a fault, perhaps under the check's own heap histograms. On eight cores it did not change in three minutes.
The coordinators' live heap rose from 60 to 170 MB, and had not clearly levelled off.

**Answer.** Small heaps hold, and the catalog's limit refuses cleanly. The soak shows no loss, but is no pass. It needs repeating on quiet cores, for some hours.

### What the coordinators' heap holds

A later soak of 30 minutes, at 8bb945d51 on 16 shared cores, **passed.** We took a histogram of each coordinator's live heap every 170 s, and found no leak. These are one coordinator's.

| Minute | 3 | 6 | 14 | 20 | 23 | 28 | Bound |
|---|---|---|---|---|---|---|---|
| Live heap, MB | 33 | 43 | 52 | 60 | 56 | 67 | |
| Results of procedures | 10,800 | 21,320 | 25,929 | 32,748 | 32,769 | 37,136 | 15 minutes' worth, 500,000, and for tenants an eighth of the heap |
| Entries of `system.changes` | 3,868 | 7,599 | 10,803 | 10,802 | 10,806 | 10,793 | 8 MiB |
| Columns | 1,251 | 1,845 | 3,445 | 4,355 | 4,764 | 5,632 | Those in use, and a cache of 16,384 |

The soak's figure is the sum of three coordinators: 60 MB after a minute, about 185 from the 19th, and 213 at most. Most of the rise is results, with their steps and the entries of their indexes. The load ends about 30 procedures a second.
A follower has two copies of those indexes, and at times of the results, so the counts jump. The catalog follows the dropped tables that are kept, and the cached part of the Raft log empties at each snapshot.

Results expire after 30 counted steps of 30 s, and a new leader begins its step anew. The leader changed 21 times, so they stayed a few minutes longer. The earlier soak had 72 changes and a rising rate of drops, which would explain why it had not levelled off.
Of all classes, only columns grew at each reading on both coordinators that we compared. The load keeps making new names, which fill that cache. Why the leader changes is still not known; each histogram stops a coordinator for a full collection.
