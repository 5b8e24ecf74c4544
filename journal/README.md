# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. A file describes the code of its day, and the [manual](../docs/README.md) describes today's.
An entry whose design has been replaced names its successor. The stories of single bugs have [an index of their own](bugs/README.md).

## Safety and procedures

- [Fencing instead of timed leases](fencing-not-timed-leases.md)
- [Locks that cannot deadlock with a failover](lock-order.md)
- [A working copy on the leader, and one sender of orders](working-copy-and-reconciler.md)
- [The waits that remain](the-waits-that-remain.md)
- [Two releases in one cluster](two-releases-in-one-cluster.md). **Partly superseded** (which releases can roll) by [Rolling only from one release](rolling-only-from-one-release.md).
- [A move or a split that the coordinators abandon](moves-without-a-leader.md)
- [Rolling only from one release](rolling-only-from-one-release.md)
- [Eras: naming the history that was given up](eras.md)
- [The waits that safety needs](the-waits-that-safety-needs.md)

## Elections

- [Ratis, over our own connections, behind a guard](raft-library.md)
- [Two coordinators of three do nothing](two-coordinators-of-three.md). **Partly superseded** (on four or more hosts) by [A fourth voter](the-arbiter.md).
- [Restarting a coordinator while another is away](restarting-without-the-third.md)
- [A fourth voter](the-arbiter.md)
- [Elections with four voters](elections-with-four-voters.md)
- [Taking the arbiter's vote away](taking-the-arbiters-vote-away.md). **Not in the product.**
- [Settling on a leader that can work](settling-on-a-leader.md)
- [Voters that are far apart](voters-far-apart.md)
- [Elections in the simulator](elections-in-the-simulator.md)

## Schema changes

- [Cheap schema changes](cheap-schema-changes.md)
- [Writes that cross a schema change](writes-that-cross-a-change.md)
- [A version says what it changed](what-a-version-changed.md)
- [Tickets keep a late schema change from following its retry](tickets-for-schema-changes.md)
- [A block of changes is one procedure](blocks-of-schema-changes.md)
- [Bugs of other systems, as tests](bugs-of-other-systems.md)
- [Transaction blocks that undo nothing, and still tell the truth](transactions-that-undo-nothing.md). **Partly superseded** (schema changes and small tables) by [A block of changes is one procedure](blocks-of-schema-changes.md).
- [A view has no region to refuse a stale plan](views-without-regions.md)
- [A dropped table is parked](undrop.md)
- [Defaults are read from behind their fields](defaults-behind-their-fields.md)
- [Connections' locks, and the history of changes](connections-locks.md)
- [Checking a block under its hold](checking-a-block-under-its-hold.md)

## Logs and disks

- [Our own log, one for each storage node](our-own-log.md). **Partly superseded** (its quorum) by [Logs on three of four disks](three-of-four.md).
- [One journal for each disk node](one-journal-per-disk.md)
- [Fewer messages for the log, and why the total did not move](sharing-the-log.md)
- [Logs on three of four disks](three-of-four.md)
- [A region is its own placement group, and disks repair themselves](region-as-placement-group.md)
- [Three copies of each object, and waiting for a host](stand-ins.md)
- [A rack is a large host](a-rack-is-a-large-host.md)
- [Upkeep for years of data](upkeep-for-years-of-data.md)
- [Room for logs](room-for-logs.md)
- [Logs after restarts](logs-after-restarts.md)
- [Withdrawing entries that full disks refuse](withdrawing-entries.md)
- [Repair by urgency](repair-by-urgency.md)
- [What the tests of a second failure catch](second-failures-under-test.md)
- [Dividing a cell without moving its copies](dividing-a-cell.md)
- [Accepting a loss: fence first, and refuse what cannot be proved](accepting-a-loss.md)

## Backups and the archive

- [Incremental backups share one folder](backups-share-a-folder.md)
- [A backup catches up with the catalog](backups-that-catch-up.md). **Superseded** by [A backup is one checkpoint](backups-of-one-checkpoint.md).
- [A backup is one checkpoint](backups-of-one-checkpoint.md)
- [The order of writes in a checkpoint](the-order-of-writes.md)
- [A continuous archive](a-continuous-archive.md)
- [Serving from the archive](serving-from-the-archive.md)
- [The archive trusts the folder](the-archive-trusts-the-folder.md)

## Failover and health

- [Failover in one round](failover-in-one-round.md)
- [Retrying writes through a failover](routing-through-failover.md). **Partly superseded** (unanswered writes) by [Resending a batch that got no answer](resending-a-batch.md).
- [Resending a batch that got no answer](resending-a-batch.md)
- [Heirs: a cache, not a replica](heirs.md). **Partly superseded** (what an heir holds) by [Taking over: primers and open heirs](taking-over.md).
- [Hedged reads from heirs: safe, useful, and not kept](hedged-reads.md). **Not in the product.**
- [Rebuilding regions before the verdict](standby-on-suspicion.md). **Superseded** by [Heirs: a cache, not a replica](heirs.md).
- [Failing over many small regions](many-small-regions.md)
- [Uneven fleets](uneven-fleets.md)
- [When the leader's host falls silent](the-leaders-host.md)
- [Judging hosts by their service](health-is-service.md)
- [No cure without harm](no-cure-without-harm.md)
- [Cures that add no load](cures-that-add-no-load.md)
- [Resending across a split](resending-across-a-split.md)
- [Heirs that fit, and killed hosts](heirs-that-fit.md)
- [Do moves come to an end?](do-moves-come-to-an-end.md)
- [Coordinators carry no rows](coordinators-carry-no-rows.md)
- [Taking over: primers and open heirs](taking-over.md)
- [The phases of a kill](the-phases-of-a-kill.md)
- [Orders that name their schemas](orders-that-name-their-schemas.md)

## Overload

Today's design is [one door](one-door.md) for requests, and [one budget](one-budget-for-background-work.md) for background work.

- [Overload at the gateway](gateway-overload.md). **Partly superseded** (admission and pacing) by [One principle for overload](one-principle-for-overload.md).
- [One principle for overload](one-principle-for-overload.md). **Partly superseded** (its shedding) by [One door](one-door.md).
- [One door](one-door.md)
- [Counting quotas at the gateway](quotas.md)
- [Overload that feeds itself](overload-that-feeds-itself.md). **Superseded** by [One principle for overload](one-principle-for-overload.md).
- [Two outages that needed no overload](outages-without-overload.md)
- [One budget for background work](one-budget-for-background-work.md)
- [Pacing one tenant's heavy queries](pacing-heavy-queries.md)

## Starts and recovery on busy cores

These are roughly in order of time. For the present design, start with [the cost of a restart](the-cost-of-a-restart.md).

- [A cold gateway that did not answer](a-cold-gateway.md)
- [Cold hosts under load](cold-hosts.md)
- [Recovering on full cores](recovering-on-full-cores.md). **Partly superseded** (its pacing) by [One budget for background work](one-budget-for-background-work.md).
- [What keeps peak runs from calm](what-keeps-peak-runs-from-calm.md)
- [Background work and the door after an outage](chores-and-the-door-after-an-outage.md). **Partly superseded** (its pacing) by [One budget for background work](one-budget-for-background-work.md).
- [A lean start](a-lean-start.md)
- [What a cold node costs](what-a-cold-node-costs.md)
- [Less work in a cold node](less-work-in-a-cold-node.md)
- [Where a recovery spends its time](where-a-recovery-spends-its-time.md)
- [The order of a recovery](the-order-of-a-recovery.md)
- [Shorter tails](shorter-tails.md). **Not in the product.**
- [Calming down on busy cores](calming-down-on-busy-cores.md)
- [Compactions at a cold start](compactions-at-a-cold-start.md). **Partly superseded** (its pacing) by [One budget for background work](one-budget-for-background-work.md).
- [Blackouts with an hour stored](blackouts-with-an-hour-stored.md)
- [Small pages for a cluster's nodes](small-pages.md)
- [The luck in simulated peak runs](the-luck-in-peak-runs.md)
- [The cost of a restart](the-cost-of-a-restart.md)
- [What disk nodes and dials cost in a recovery](what-disks-and-dials-cost-in-recovery.md)
- [Starting from images](starting-from-images.md)
- [The full load on sixteen cores](the-full-load-on-sixteen-cores.md)
- [The tail of small queries](the-tail-of-small-queries.md)
- [Calm that lasts, moves in groups, and a rack's heirs](short-steps-and-grouped-moves.md). **Its grouped moves are not in the product.**

## The request path

- [One loop for each node, handed its world](one-loop-for-each-node.md)
- [Messages as positional records, on our own frames](wire-codec.md)
- [Parsing line protocol by prediction](parsing-lines.md)
- [Cheaper requests on nodes that are always cold](cheaper-requests.md)
- [A small query on one thread](borrowing-a-loop.md)
- [A shorter path for writes](a-shorter-path-for-writes.md)
- [Planning a dashboard's query once](planning-once.md). **Superseded** by [Templates of queries](templates-of-queries.md).
- [Templates of queries](templates-of-queries.md)
- [A hundred small JVMs: collector, compiler and start-up](jvm-flags.md)
- [A loop for the journal](a-loop-for-the-journal.md)
- [A write at its gateway](a-write-at-its-gateway.md)
- [Pauses, early flushes and idle work](pauses-and-idle-work.md)
- [Memory and compilers of small storage nodes](memory-and-compilers-of-small-nodes.md)
- [Sockets without the pipeline](sockets-without-the-pipeline.md)
- [Cheaper calls, and the short path under TLS](cheaper-calls-and-tls.md)
- [Confirming a wide scan's owners at the gateway](confirming-at-the-gateway.md)
- [The burst on the tick](the-burst-on-the-tick.md)
- [Shortening the burst](shortening-the-burst.md)
- [Cheaper loads over PostgreSQL](cheaper-loads-over-postgresql.md)
- [A shorter path for scans](a-shorter-path-for-scans.md)
- [Large scans on spare cores](large-scans-on-spare-cores.md). **Partly superseded** (its pacing) by [One budget for background work](one-budget-for-background-work.md).
- [A hang-up that a proxy hides](a-hidden-hang-up.md)
- [A string that may be cut](a-string-that-may-be-cut.md)
- [Stale markers](stale-markers.md)
- [Two meanings of the same bytes](two-meanings-of-the-same-bytes.md). **Partly superseded** (the join) by [Times compare by the microsecond](times-compare-by-the-microsecond.md).

## The storage engine

- [The partition key](partition-key.md)
- [A memtable of rows, not columns](memtable-of-rows.md). **Partly superseded** (steady rows) by [Blocks in the memtable, and flushes that pass digits on](blocks-in-the-memtable.md).
- [Codecs: fixed entropy tables, newest value first](codecs.md)
- [The last value of 6,000 turbines](last-values.md)
- [Last values of many series were refused](last-values-of-many-series.md)
- [Skipping stripes, and what TSBS found](skipping-and-tsbs.md)
- [Deletes and updates](deletes-and-updates.md)
- [Splitting a region](splitting-regions.md)
- [Where a storage node's memory goes](memory-of-a-storage-node.md)
- [One memory budget for a node's scans](scan-memory.md). **Superseded** by [One principle for overload](one-principle-for-overload.md).
- [Shares that add up](shares-of-a-heap.md)
- [Owners check the rows that a write relies on](owners-check-rows.md)
- [Small scans with comparisons](small-scans-with-comparisons.md)
- [A four-byte cell for widened floats](a-cell-for-floats.md)
- [Blocks in the memtable, and flushes that pass digits on](blocks-in-the-memtable.md)
- [Filters on decoded bits, and summaries of chunks](filters-and-summaries.md)
- [Large scans keep their threads, and workers encode large results](turns-that-keep-their-thread.md)

## Expiry and rollups

- [Old rows, after a TTL is raised or a backup outlives it](old-rows-and-ttl.md). **Partly superseded** (clocks) by [One stored time for all expiry](one-stored-time.md).
- [One stored time for all expiry](one-stored-time.md)
- [Tables follow a raise of their database's TTL](a-databases-ttl.md)
- [Rollups](rollups.md)
- [Years of history, and what rollups cost](years-of-history.md)
- [Per-minute aggregates against raw scans](minute-summaries.md). **Superseded** by [Minute totals as a rollup, kept as rows arrive](minutes-as-a-rollup.md).
- [Summaries that outlive their node](stored-minutes.md). **Superseded** by [Minute totals as a rollup, kept as rows arrive](minutes-as-a-rollup.md).
- [A first try at minute totals as a rollup](minutes-beside-rollups.md). **Superseded** by [Minute totals as a rollup, kept as rows arrive](minutes-as-a-rollup.md).
- [Minute totals as a rollup, kept as rows arrive](minutes-as-a-rollup.md)
- [Minute totals with an hour stored](minute-totals-with-an-hour-stored.md)
- [Making totals by minute after the answer](totals-after-the-answer.md)
- [Clocks that are slewed](clocks-that-are-slewed.md)

## SQL

- [Parsing SQL: JSqlParser sees only an outline](sql-parsing.md)
- [What runs on the gateway, and how it sorts](sql-merging.md)
- [Joins without statistics](joins-without-statistics.md)
- [Work on whole series](whole-series.md)
- [Work goes to the rows](work-at-the-rows.md)
- [Windows and a farm's percentiles on their owners](windows-on-owners.md)
- [Time-weighted aggregates](time-weighted-aggregates.md)
- [A longest gap](a-longest-gap.md)
- [Sorting more rows than a gateway holds](sorting-in-parts.md)
- [PostgreSQL's types in expressions](postgres-types.md)
- [Checking SQL against PostgreSQL, and what its clients needed](postgres-clients.md)
- [A microsecond names its row](microseconds-name-their-rows.md). **Partly superseded** (comparisons) by [Times compare by the microsecond](times-compare-by-the-microsecond.md).
- [The catalog is tables, and its types are labels](catalog-as-tables.md)
- [Exact percentiles in two scans](percentiles-in-two-scans.md)
- [Spilling to disk](spilling-to-disk.md)
- [Random numbers in a planner that copies expressions](random-numbers.md)
- [A whole tenant within three plain passes](whole-tenants-within-three-passes.md)
- [A short list of shapes](a-short-list-of-shapes.md)
- [Correcting a snapshot](correcting-a-snapshot.md)
- [Meaning is fixed before any rewrite](meaning-before-rewrites.md)
- [No test of a time picks samples](no-test-of-time-picks-samples.md). **Superseded** by [A short list of shapes](a-short-list-of-shapes.md).
- [Times compare by the microsecond](times-compare-by-the-microsecond.md)
- [Time-weighted aggregates weigh stored instants](weighing-stored-instants.md)

## InfluxQL and alerts

- [InfluxQL over SQL's plans](influxql-over-sql-plans.md)
- [Alerts without a lock](alerts-without-a-lock.md)
- [When an alarm ends](when-an-alarm-ends.md)

## Scale

- [Cells keep placement from decaying](cells.md). **Partly superseded** (growth) by [Dividing a cell without moving its copies](dividing-a-cell.md).
- [What grew with the cluster on the leader](leader-at-scale.md)
- [The leader at 300,000 regions](the-leader-at-300000-regions.md)
- [A catalog that is bounded in bytes](a-catalog-in-bytes.md)
- [From 68 hosts to 821](eight-hundred-hosts.md)
- [Two hundred hosts again](two-hundred-hosts-again.md)
- [The third run on 200 hosts](the-third-run-on-two-hundred-hosts.md)
- [A leader that does only what changed](a-leader-that-does-what-changed.md)
- [A leader that works by tables and hosts](the-leader-by-tables-and-hosts.md)
- [A hundred hosts, and a thousand](a-hundred-hosts-and-a-thousand.md)
- [Health stays on the leader's loop](health-stays-on-the-loop.md)
- [Storms on a thousand hosts](storms-on-a-thousand-hosts.md)
- [A blackout behind a narrow link](a-blackout-behind-a-narrow-link.md)
- [Deputies carry the frequent messages](deputies-carry-messages.md)
- [Deputies watch their cells](deputies-watch.md)
- [Quiet connections](quiet-connections.md)
- [Sixty hosts with deputies](sixty-hosts-with-deputies.md)
- [Tenants in few cells](tenants-in-few-cells.md)
- [The leader under stolen time](the-leader-under-stolen-time.md)
- [The leader's cold start](the-leaders-cold-start.md)
- [Three hundred hosts](three-hundred-hosts.md). **Partly superseded** (its figures) by [Three hundred hosts again](three-hundred-hosts-again.md).
- [Three hundred hosts again, and where their time goes](three-hundred-hosts-again.md)
- [480 hosts](four-hundred-and-eighty-hosts.md)
- [Many hosts, after the fixes](the-second-run-of-many-hosts.md)
- [A cluster that comes to rest](a-cluster-that-comes-to-rest.md)

## Tools

- [An import reads the whole file before it writes](import-reads-first.md)
- [An import either knows or refuses](import-refuses-or-knows.md)
- [The import asks when a title mentions time](import-asks-when-a-title-mentions-time.md)
- [The gateway encodes results as files](results-as-files.md)
- [A console that does not lie](a-console-that-does-not-lie.md)
- [A key that only reads metrics](a-key-for-metrics.md)
- [Following the manual on three hosts](first-deployment.md)
- [Thresholds that the manual leaves out](thresholds-and-the-manual.md)
- [A shorter manual](a-shorter-manual.md)
- [A title that names no zone](a-title-that-names-no-zone.md)

## Testing and measuring

- [At the limits: the archive under load, past the highest load, and small heaps](at-the-limits.md)
- [How the promises are checked from outside](checking-from-outside.md)
- [Checking every answer at the reference load](checking-every-answer.md)
- [Measuring blind time without adding to it](measuring-blind-time.md)
- [Simulating peak load](simulating-peak-load.md)
- [Making the collapse a test](making-the-collapse-a-test.md)
- [The slowest features](slowest-features.md)
- [Testing modules side by side](testing-side-by-side.md)
- [Timing the reference load with an hour stored](timing-an-hour.md)
- [Statements that overlap](overlaps.md)
- [Scenarios for the rules that 0.7.0 changed](scenarios-for-changed-rules.md)
- [Three generic checks](three-generic-checks.md)
- [Pages that disagreed](pages-that-disagreed.md)
- [Promises that had gained exceptions](promises-that-gained-exceptions.md)

## Figures

These record their own builds. [Performance](../docs/reference/performance.md) has the current figures.

- [Figures of the first release](figures-of-the-first-release.md)
- [Figures of the second release](figures-of-the-second-release.md)
- [Figures of the third release](figures-of-the-third-release.md)
- [Features and peers, for the third release](features-and-peers.md)
- [Figures of the fourth release](figures-of-the-fourth-release.md)
- [Figures of the fifth release](figures-of-the-fifth-release.md)
- [What the fixes of 0.5.1 cost](what-the-fixes-of-0.5.1-cost.md)
- [What the first fixes of 0.6.0 cost](what-the-first-fixes-of-0.6.0-cost.md)
- [Beside the peers, with summaries of chunks](beside-the-peers-with-summaries.md)
- [Where the time goes](where-the-time-goes.md)
- [Figures of the sixth release](figures-of-the-sixth-release.md)
