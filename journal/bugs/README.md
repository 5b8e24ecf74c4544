# Bugs

Each file tells of one bug, or a few related ones: how it was found, its cause and its fix. They are listed by subject, with the tests that each names.
A file describes the code of its day. [Known issues](../../docs/reference/known-issues.md) lists what is open now.

- [Writes and retries](#writes-and-retries)
- [Deletes, updates and upserts](#deletes-updates-and-upserts)
- [Schema changes, blocks and locks](#schema-changes-blocks-and-locks)
- [Defaults and constraints](#defaults-and-constraints)
- [Expiry, clocks and materialized views](#expiry-clocks-and-materialized-views)
- [Queries and views](#queries-and-views)
- [Time-weighted aggregates and filled gaps](#time-weighted-aggregates-and-filled-gaps)
- [Nanoseconds over PostgreSQL](#nanoseconds-over-postgresql)
- [PostgreSQL clients](#postgresql-clients)
- [Import and export](#import-and-export)
- [Backups and the archive](#backups-and-the-archive)
- [Copies of a cluster](#copies-of-a-cluster)
- [Accepting a loss](#accepting-a-loss)
- [Disks, logs and objects](#disks-logs-and-objects)
- [Coordinators and elections](#coordinators-and-elections)
- [Health and failover](#health-and-failover)
- [Memory and overload](#memory-and-overload)
- [Upgrades](#upgrades)
- [Tokens and credentials](#tokens-and-credentials)
- [Commands and the console](#commands-and-the-console)
- [Alerts](#alerts)
- [InfluxQL](#influxql)
- [Tests and reviews](#tests-and-reviews)

## Writes and retries

- [A byte order mark became part of a table name](a-byte-order-mark-named-a-table.md) (`LineParserTest`)
- [A cut line swallowed later lines](a-cut-line-swallowed-later-lines.md) (`LineParserTest`)
- [A failed load hid its stored rows](a-failed-load-hid-its-stored-rows.md) (`CopyTest`)
- [A gateway that wakes, and runs what its clients gave up on](a-gateway-that-wakes.md) (`GatewayHttpTest`)
- [A killed driver's batch, stored a minute later](a-hang-up-behind-a-backlog.md) (`HiddenHangUpTest`, `PostgresServerTest`)
- [A hang-up behind a message that is still arriving](a-hang-up-behind-a-message-that-is-still-arriving.md) (`PostgresServerTest`, `HangUpProbeTest`)
- [A hang-up that races its client's correction](a-hang-up-that-races-a-correction.md) (`HeldWriteTest`)
- [A key is ignored for an unknown table](a-key-is-ignored-for-an-unknown-table.md) (`LaggingGatewayTest`)
- [A key that a refused INSERT kept](a-key-that-a-refused-insert-kept.md) (`RepeatedInsertTest`)
- [A keyed INSERT could take over 4 s to answer](a-keyed-insert-waited-twice.md) (`RepeatedInsertTest`)
- [A late beginning that took a key](a-late-beginning-that-took-a-key.md) (`RepeatedInsertTest`)
- [A key that came late was spoiled](a-late-key-that-was-spoiled.md) (`RepeatedInsertTest`)
- [A gateway's first writes after a long cut failed](a-late-resend-was-in-doubt.md) (`RecentBatchesTest`)
- [A write that had ended made a dropped table again](a-late-write-made-a-dropped-table.md) (`LateEnsureTest`)
- [A late write reached a replaced column](a-late-write-reached-a-replaced-column.md) (`BlockCommitTest`, `CopyTest`)
- [A line in a staged table](a-line-in-a-staged-table.md) (`BlockConflictsTest`)
- [A load followed a column that was copied](a-load-followed-a-column-that-was-copied.md) (`AlteredLoadTest`)
- [A long HTTP pipeline got no reply](a-long-pipeline-got-no-reply.md) (`TenantMemoryTest`)
- [A new quota ended exports](a-new-quota-ended-exports.md) (`LaggingGatewayTest`, `ImportExportTest`)
- [A repeat outlasted its key](a-repeat-outlasted-its-key.md) (`ForgottenKeysTest`, `ConsoleEditorTest`)
- [A repeated load stored rows twice](a-repeated-load-stored-rows-twice.md) (`DeclaredTablesTest`)
- [A repeated message reached a restarted owner](a-repeated-message-reached-a-restarted-owner.md) (`SimulationTest`, `PeerNetworkTest`)
- [A restarted INSERT found its own row](a-restarted-insert-found-its-own-row.md) (`ClearingTest`)
- [A restarted owner refused a write that it had stored](a-restarted-owner-refused-what-it-had-stored.md) (`LostReplyTest`, `SimulationTest`)
- [A string that ends like base64](a-string-that-ends-like-base64.md)
- [A success that its key forgot](a-success-that-its-key-forgot.md) (`RepeatedInsertTest`)
- [A try that outlives its client](a-try-that-outlives-its-client.md) (`HeldWriteTest`)
- [A line with too many columns cost the good ones](a-wide-line-cost-the-good-ones.md) (`WriterTest`)
- [A write appeared after its 503](a-write-appeared-after-its-503.md) (`HeldWriteTest`)
- [A write that was sent to the next owner too](a-write-sent-to-the-next-owner.md) (`SimulationTest`, `LostReplyTest`)
- [An INSERT brought back the rows that a TRUNCATE had removed](an-insert-brought-back-truncated-rows.md) (`TruncatedInsertTest`)
- [An INSERT that is sent twice](an-insert-sent-twice.md)
- [An INSERT that ignored its cancel](an-insert-that-ignored-its-cancel.md) (`InsertSelectTest`)
- [A gateway of 0.3.0 refused good lines after the upgrade](an-old-gateway-refused-good-lines.md) (`UpgradeTest`)
- [One old line got its batch a 503 for ever](an-old-line-held-back-its-batch.md) (`ExpiryBoundariesTest`)
- [An unclosed string swallowed good lines](an-unclosed-string-swallowed-good-lines.md) (`LineParserTest`)
- [Five tenants took every idempotency key](five-tenants-took-every-key.md) (`SharedKeysTest`)
- [INSERTs that no change spared](inserts-that-no-change-spared.md) (`SparedRequestsTest`)
- [A lagging gateway refused rows by old rules](lagging-gateway-refused-by-old-rules.md) (`LaggingGatewayTest`)
- [One key answered for two source databases](one-key-for-two-source-databases.md) (`RepeatedInsertTest`)
- [Options that a gateway had not heard of](options-that-a-gateway-had-not-heard-of.md) (`LaggingGatewayTest`, `EveryStepTest`)
- [Quotas that counted what was refused, or what an older quota took](quotas-that-counted-too-much.md) (`QuotasTest`)
- [Refused lines made tables and columns](refused-lines-made-tables-and-columns.md) (`WriterTest`)
- [A reply took 7 s without coordinators](reply-took-7-s-without-coordinators.md) (`LockLeaseTest`)
- [Two checks that forgot their keys](two-checks-that-forgot-their-keys.md) (`NanosecondsTest`, `InsertSelectTest`)
- [Two Prometheus series became one](two-prometheus-series-became-one.md) (`SampleEncoderTest`)
- [Upserts passed the quotas](upserts-passed-the-quotas.md) (`QuotasTest`)
- [One log message cost the rest of its batch](one-message-cost-the-rest-of-its-batch.md) (`LineParserTest`, `ImportExportTest`)

## Deletes, updates and upserts

- [Full disks left a `DELETE` one second to count](full-disks-left-a-delete-one-second.md) (`EmptyingTest`)
- [A correction ran twice under its key](a-correction-ran-twice-under-its-key.md) (`RepeatedCorrectionTest`, `RepeatedInsertTest`)
- [A correction read another half done](a-correction-read-another-half-done.md) (`HalfSettledTest`)
- [A correction refused a slow subquery](a-correction-refused-a-slow-subquery.md) (`CorrectionsBesideWritersTest`)
- [A correction waited for a lost snapshot](a-correction-waited-for-a-lost-snapshot.md) (`LostSnapshotTest`)
- [A crash hid a half-done UPDATE](a-crash-hid-a-half-done-update.md) (`HalfSettledTest`)
- [A DELETE judged new rows by an old subquery](a-delete-judged-new-rows-by-an-old-subquery.md) (`CorrectionsBesideWritersTest`)
- [A delete made a merged row a duplicate](a-delete-made-a-merged-row-a-duplicate.md) (`LocksTest`)
- [A DELETE of all rows counted too few](a-delete-of-all-rows-counted-too-few.md) (`EmptyingTest`)
- [A DELETE of all rows in a block was final](a-delete-of-all-rows-in-a-block-is-final.md) (`EmptiedInBlockTest`)
- [Frequent reloads fill the catalog](frequent-reloads-fill-the-catalog.md) (`CatalogSizeTest`)
- [A DELETE read two states of a table](a-delete-read-two-states-of-a-table.md) (`HalfSettledTest`)
- [A DELETE that ignored its cancel](a-delete-that-ignored-its-cancel.md) (`OneOutcomeTest`)
- [A DELETE through an ambiguous name](a-delete-through-an-ambiguous-name.md) (`StatedMeaningTest`)
- [A held INSERT stopped queries](a-held-insert-stopped-queries.md) (`FailedClearingTest`)
- [A hidden row failed a plain UPDATE](a-hidden-row-failed-a-plain-update.md) (`HiddenRowsTest`)
- [A hidden row failed a scalar subquery](a-hidden-row-failed-a-scalar-subquery.md) (`HiddenRowsTest`)
- [A hidden row made a DELETE choose others](a-hidden-row-made-a-delete-choose-others.md) (`HiddenRowsTest`)
- [A joined UPDATE counted hidden rows](a-joined-update-counted-hidden-rows.md) (`SecondReadingTest`)
- [A joined UPDATE overwrote a resent row](a-joined-update-overwrote-a-resent-row.md) (`CorrectedSnapshotsTest`)
- [A joined UPDATE skipped rows](a-joined-update-skipped-rows.md) (`SecondReadingTest`)
- [A large DO NOTHING counted too few rows](a-large-do-nothing-counted-too-few.md) (`RepeatedCorrectionTest`)
- [A last check missed overwritten rows](a-last-check-missed-overwritten-rows.md) (`SecondReadingTest`, `ImplicationTest`)
- [A listed DELETE removed a rewritten row](a-listed-delete-removed-a-rewritten-row.md) (`SecondReadingTest`)
- [A long text broke corrections and views](a-long-text-broke-corrections.md) (`ClearingTest`)
- [A NULL waited for any UPDATE](a-null-waited-for-any-update.md) (`ClearingTest`)
- [A restored table waited for its original's correction](a-restored-table-waited-for-a-correction.md) (`WholeBackupTest`)
- [A row with a NULL was stored in two steps](a-row-with-a-null-was-stored-in-two-steps.md) (`ClearingTest`)
- [A slow last check never passed under an old leader](a-slow-last-check-under-an-old-leader.md) (`SecondReadingTest`)
- [A subquery judges rows that it cannot see](a-subquery-judges-rows-that-it-cannot-see.md) (`HiddenRowsTest`)
- [A subquery let deleted rows return](a-subquery-let-deleted-rows-return.md) (`HiddenRowsTest`)
- [A subquery without a snapshot reads several moments](a-subquery-without-a-snapshot-reads-several-moments.md) (`TornSubqueryTest`)
- [A transaction limited a DELETE of telemetry](a-transaction-limited-a-delete-of-telemetry.md) (`CorrectionsTest`)
- [A wide UPDATE stalls the gateway](a-wide-update-stalls-the-gateway.md) (`MemoryCapTest`)
- [An abandoned stage blinded its region](an-abandoned-stage-blinded-its-region.md) (`FailedClearingTest`)
- [An INSERT with a NULL appeared after its 503](an-insert-with-a-null-appeared-after-its-503.md) (`FailedClearingTest`)
- [An UPDATE missed a repeated value](an-update-missed-a-repeated-value.md) (`CorrectedSnapshotsTest`)
- [An UPDATE mixed two moments of a row](an-update-mixed-two-moments-of-a-row.md) (`HalfSettledTest`)
- [An UPDATE of the latest rows timed out](an-update-of-the-latest-rows-timed-out.md) (`CorrectedSnapshotsTest`)
- [An UPDATE saw part of a block](an-update-saw-part-of-a-block.md) (`CorrectionsBesideWritersTest`)
- [An UPDATE that outgrew its page](an-update-that-outgrew-its-page.md) (`CorrectionMemoryTest`)
- [An upsert lost its given key](an-upsert-lost-its-given-key.md) (`UniqueKeysTest`)
- [An upsert that grew on the leader](an-upsert-that-grew-on-the-leader.md) (`CatalogSizeTest`)
- [An upsert with NULLs was stored twice](an-upsert-with-nulls-was-stored-twice.md) (`ClearingTest`)
- [EXISTS without columns in a DELETE](exists-without-columns-in-a-delete.md) (`StatedMeaningTest`)
- [A refused commit deletes nothing](garbage-after-a-refused-commit.md) (`StorageNodeTest`)
- [INSERTs with NULLs starved queries](inserts-with-nulls-starved-queries.md) (`FailedClearingTest`)
- [Masks that kept a whole list](masks-that-kept-a-whole-list.md) (`CorrectionMemoryTest`)
- [Reloads filled the catalog with copies](reloads-filled-the-catalog-with-copies.md) (`CatalogSizeTest`)
- [Copies that gave way misled UNDROP](a-copy-that-gave-way-misled-undrop.md) (`CatalogSizeTest`)
- [Small updates made every scan slow](small-updates-made-scans-slow.md) (`CorrectionTest`, `MaskIndexTest`)
- [Ties under an aggregate](ties-under-an-aggregate.md) (`LimitsTest`)
- [A correction lost the order below its LIMIT](a-correction-lost-the-order-below-its-limit.md) (`CorrectedLimitsTest`)
- [A large copy took a key twice](a-large-copy-took-a-key-twice.md) (`InsertSelectTest`)
- [Gathering a tenant emptied the nodes that then needed a refill](gathering-emptied-the-lightest-nodes.md) (`BalancingTest`)
- [A new leader held a table for 20 s after a DELETE without a condition](new-leader-held-a-table-that-was-being-emptied.md) (`EmptyingTest`)

## Schema changes, blocks and locks

- [A block committed rows that it could not store](a-block-committed-rows-that-it-could-not-store.md) (`BlockCommitTest`)
- [A block in a later database](a-block-in-a-later-database.md) (`DecidedOnceTest`)
- [A block read a collector's field as its own column](a-block-read-a-collectors-field-as-its-own.md) (`BlockBesideWritersTest`)
- [A block that was decided twice](a-block-that-was-decided-twice.md) (`DecidedOnceTest`)
- [A cancelled change that took effect](a-cancelled-change-that-took-effect.md) (`OneOutcomeTest`)
- [A cancelled request committed](a-cancelled-request-committed.md) (`OneOutcomeTest`, `TimedOutRepeatTest`)
- [A change abandoned without a word](a-change-abandoned-without-a-word.md) (`ConsoleEditorTest`)
- [A commit overwrote an acknowledged write](a-commit-overwrote-an-acknowledged-write.md) (`BlockCommitTest`)
- [A commit relied on rows that had changed](a-commit-relied-on-rows-that-had-changed.md) (`BlockConflictsTest`)
- [The repeat of a committed block was called cancelled](a-committed-block-was-called-cancelled.md) (`TimedOutRepeatTest`)
- [A constant that made a field a tag](a-constant-that-made-a-field-a-tag.md) (`TimeWeightedTest`)
- [A database that inherited from its namesake](a-database-that-inherited-from-its-namesake.md) (`ReusedNameTest`)
- [A drop was dated twice](a-drop-dated-twice.md)
- [A failed commit shortened a TTL](a-failed-commit-shortened-a-ttl.md) (`OneOutcomeTest`)
- [A failed commit undid later writes](a-failed-commit-undid-later-writes.md) (`OneOutcomeTest`)
- [A held table waited for a backup or an operator](a-held-table-waited-for-others.md) (`BlockCommitTest`)
- [A hidden column that moved](a-hidden-column-that-moved.md) (`DecidedOnceTest`)
- [A table whose data was lost could not be dropped](a-lost-table-could-not-be-dropped.md) (`LostRegionTest`)
- [A purge that reached a renamed table](a-purge-that-reached-a-renamed-table.md) (`ReusedNameTest`)
- [A random key never got its lock](a-random-key-never-got-its-lock.md) (`OneOutcomeTest`)
- [A reload overwrote a locked row](a-reload-overwrote-a-locked-row.md) (`LocksTest`)
- [A repeated change ran again in a new database of the same name](a-repeat-that-reached-a-new-database.md) (`ReusedNameTest`, `SimulationTest`)
- [The repeat of a change that was made was called cancelled](a-repeat-that-was-called-cancelled.md) (`TimedOutRepeatTest`)
- [The repeat of a committed block was called cancelled](a-repeat-was-called-cancelled.md) (`OneOutcomeTest`, `TimedOutRepeatTest`)
- [A repeated CREATE VIEW with another outcome](a-repeated-view-with-another-outcome.md) (`ReusedNameTest`)
- [A woken gateway sent a TRUNCATE whose client had long left](a-stale-truncate.md) (`CoordinatorClientTest`)
- [A suspended UNDROP that stopped its table](a-suspended-undrop-that-stopped-its-table.md) (`SuspendedUndropTest`)
- [A swap without rows landed late](a-swap-without-rows-landed-late.md) (`OneOutcomeTest`)
- [A transaction read a key twice](a-transaction-read-a-key-twice.md) (`BlockBesideWritersTest`)
- [A transaction read half a deleted row](a-transaction-read-half-a-deleted-row.md) (`BlockConflictsTest`)
- [A TRUNCATE before a COPY](a-truncate-before-a-copy.md) (`OneOutcomeTest`)
- [A TRUNCATE that was answered early](a-truncate-that-was-answered-early.md) (`OneOutcomeTest`)
- [A truncated region learnt a later schema, and destroyed its kept rows](a-truncated-region-learnt-a-later-schema.md) (`UndropTest`)
- [A view failed every migration](a-view-failed-every-migration.md) (`ExpiryBoundariesTest`, `BlockCommitTest`)
- [A view's TTL took another change's mark off](a-views-ttl-took-anothers-mark-off.md) (`BlockCommitTest`)
- [An alteration passed for a truncation](an-alteration-passed-for-a-truncation.md) (`HeldBatchTest`)
- [A database that was being altered waited for the coordinators](an-altered-database-waits-for-the-coordinators.md) (`PendingLimitsTest`, `KnownWaitsTest`)
- [An UNDROP that brought back no rows](an-undrop-after-a-short-ttl.md) (`UndropTest`)
- [A transaction committed after it had lost its lock](commit-after-lost-lock.md) (`LockLeaseTest`)
- [Five needless conflicts](five-needless-conflicts.md) (`BlockConflictsTest`)
- [Late changes before version 5](late-changes-before-version-5.md) (`LateChangeTest`, `LateCommandTest`)
- [A lock outlived its client's host](lock-outlived-its-clients-host.md) (`LocksTest`)
- [A lock outlived its connection while leaders changed](lock-outlived-its-connection.md) (`LockLeaseTest`)
- [Lock waits that stopped failovers](lock-waits-that-stopped-failovers.md) (`SessionLocksTest`)
- [Locks granted past the limit](locks-granted-past-the-limit.md) (`SessionLocksTest`)
- [A long migration always got a 503](long-migration-always-got-503.md) (`LaggingGatewayTest`)
- [The recipe for swapping tables forgot materialized views](the-swap-recipe-forgot-materialized-views.md) (`SwapRecipeTest`)
- [The recipe for swapping tables lost rows](the-swap-recipe-lost-rows.md) (`SwapRecipeTest`, `BlockCommitTest`)
- [The recipe for swapping tables preferred defaults](the-swap-recipe-preferred-defaults.md) (`SwapRecipeTest`)
- [A commit lost its staged rows](a-commit-lost-its-staged-rows.md) (`StagedRowsTest`)
- [A failed keyed block destroyed later rows](a-failed-keyed-block-destroyed-later-rows.md) (`OverlapsTest`)
- [A wait for a lock or a scan renewed a statement's limit](waits-renewed-a-statements-limit.md) (`ReplyTimeTest`)

## Defaults and constraints

- [A serial value was given twice](a-serial-value-was-given-twice.md), open
- [A line that broke a declaration still made columns](a-refused-line-made-columns.md) (`RefusedLinesTest`, `SampleEncoderTest`)
- [A date default in a text](a-date-default-in-a-text.md) (`ChangedColumnsTest`)
- [A default after a rename](a-default-after-a-rename.md) (`ChangedColumnsTest`)
- [A default that no row took](a-default-that-no-row-took.md) (`LagDefaultsTest`)
- [A lost tag repeated a key](a-lost-tag-repeated-a-key.md) (`AcceptedLossTest`)
- [A moving row hid its unique value](a-moving-row-hid-its-unique-value.md) (`UniqueKeysTest`)
- [A new tag failed a batch with a partial row](a-new-tag-failed-a-batch-with-a-partial-row.md) (`PartialWritesTest`)
- [A NULL that crossed a DELETE became the default](a-null-that-crossed-a-delete-became-the-default.md) (`CrossedNullTest`)
- [A reflected serial gave no id](a-reflected-serial-gave-no-id.md) (`PythonClientsTest`)
- [A UUID that changed its spelling](a-uuid-that-changed-its-spelling.md) (`ChangedColumnsTest`)
- [A widening that broke UNIQUE](a-widening-that-broke-unique.md) (`ChangedColumnsTest`)
- [An upsert took generated keys for one](an-upsert-took-generated-keys-for-one.md) (`LocksTest`)
- [Liquibase could not describe a serial](liquibase-could-not-describe-a-serial.md) (`CatalogQueriesTest`)
- [ON CONFLICT missed a unique column](on-conflict-missed-a-unique-column.md) (`NewUniqueColumnTest`, `PreparedBatchTest`)
- [Subqueries in several rows of VALUES](subqueries-in-several-rows-of-values.md) (`InsertSelectTest`)
- [Two look-ups missed a moving row](two-lookups-missed-a-moving-row.md) (`HalfSettledTest`)
- [Two moves to one key](two-moves-to-one-key.md) (`UniqueKeysTest`)

## Expiry, clocks and materialized views

- [A block that raised a TTL lost a row](a-block-that-raised-a-ttl-lost-a-row.md) (`ExpiryBoundariesTest`)
- [A clock reading from an earlier term deleted live rows](a-clock-reading-from-an-earlier-term.md) (`HostClocksTest`)
- [A commit lost an expired upsert](a-commit-lost-an-expired-upsert.md) (`BlockCommitTest`)
- [A correction passed over the rows that a leap hid](a-correction-passed-over-what-a-leap-hid.md) (`CorrectionAfterLeapTest`)
- [A dead storage node kept a view from regaining its periods](a-dead-node-kept-a-view-short.md) (`ExpiryBoundariesTest`)
- [A DELETE by a short view erased a long one](a-delete-by-a-short-view-erased-a-long-one.md) (`RollupHistoryTest`)
- [A delete of orphans erased rows that its subquery could not see](a-delete-of-orphans-erased-rows-that-it-could-not-see.md) (`ExpiryBoundariesTest`, `FastLoneHostTest`)
- [A DELETE that spared expired buckets](a-delete-that-spared-expired-buckets.md)
- [A fast clock is final for a lone host's materialized views](a-fast-clock-is-final-for-views.md) (`FastLoneHostTest`)
- [A fast leader erased the record of changes](a-fast-leader-erased-the-record-of-changes.md) (`ExpiryBoundariesTest`)
- [A large farm broke its view](a-large-farm-broke-its-view.md) (`LargeFarmTest`)
- [A lone host that started with its clock ahead deleted live rows](a-lone-host-that-started-with-a-fast-clock.md) (`FastLoneHostTest`)
- [On one host, a clock that jumped ahead deleted live rows](a-lone-host-whose-clock-jumps.md) (`HostClocksTest`)
- [A longer TTL lost all rows after a lone host's clock was mended](a-longer-ttl-after-a-mended-clock-lost-all-rows.md) (`FastLoneHostTest`)
- [A longer TTL after a correction lost a fast lone host's rows](a-longer-ttl-made-a-fast-clock-final.md) (`FastLoneHostTest`)
- [A longer undrop window revived expired buckets](a-longer-window-revived-expired-buckets.md) (`ExpiryBoundariesTest`)
- [A reload moved a view's first time](a-reload-moved-a-views-first-time.md) (`RollupHistoryTest`)
- [A ROLLBACK succeeded after a DELETE had removed expired buckets](a-rollback-pretended-to-restore-buckets.md) (`StatedMeaningTest`)
- [A slow view blocked flushes after a compaction on request, and never filled beside updates](a-slow-bucket-was-never-stored.md) (`SlowViewTest`, `RollupTest`)
- [A slow clock made a shorter TTL final](a-slow-clock-made-a-shorter-ttl-final.md) (`ExpiryBoundariesTest`)
- [A slow clock showed expired rows](a-slow-clock-showed-expired-rows.md) (`ExpiryBoundariesTest`)
- [Expired rows came back under a leader whose clock was behind](a-slow-leader-and-a-raised-ttl.md) (`WrongClockTest`)
- [A leader whose clock is behind ended the undrop window](a-slow-leader-and-the-undrop-window.md) (`UndropTest`, `HostClocksTest`)
- [A slow owner spared sealed buckets](a-slow-owner-spared-sealed-buckets.md) (`ExpiryBoundariesTest`)
- [A slow view stops all upkeep](a-slow-view-stops-all-upkeep.md) (`SlowViewTest`)
- [A sort that expiry ended](a-sort-that-expiry-ended.md) (`LimitsTest`)
- [A subquery that spared expired buckets](a-subquery-that-spared-expired-buckets.md) (`StatedMeaningTest`)
- [A DELETE that thinned a table erased its view's history](a-thinning-delete-erased-history.md) (`ExpiryBoundariesTest`, `RollupHistoryTest`)
- [A view with a raised TTL ignored older rows](a-view-with-a-raised-ttl-ignored-history.md) (`ExpiryBoundariesTest`)
- [Undoing a `TRUNCATE` lost a fast lone host's rows](an-undrop-made-a-fast-clock-final.md) (`FastLoneHostTest`)
- [An UNDROP left a view short, or made a shorter TTL final](an-undrop-went-by-the-emptied-tables-ttls.md) (`ExpiryBoundariesTest`)
- [An UPDATE failed on an expired row](an-update-failed-on-an-expired-row.md) (`HiddenRowsTest`)
- [Hidden rows came back unchanged](hidden-rows-came-back-unchanged.md) (`HiddenRowsTest`)
- [A view put old rows into the wrong local day](old-rows-in-the-wrong-local-day.md) (`ViewEqualsQueryTest`)
- [Old samples in the wrong local day](old-samples-in-the-wrong-local-day.md) (`OldZoneOffsetsTest`)
- [Renaming a turbine destroyed its history](renaming-a-turbine-destroyed-its-history.md) (`ExpiryBoundariesTest`)
- [Restarted coordinators showed expired rows, if half of the clocks that they heard were slow](restarted-coordinators-turned-expiry-back.md) (`ExpiryBoundariesTest`)
- [A migration always conflicted while rows expired](rows-that-expired-during-a-block.md) (`ExpiryBoundariesTest`)
- [Rows that expired during a correction](rows-that-expired-during-a-correction.md) (`ExpiryBoundariesTest`)
- [Upserts after a longer TTL were lost](upserts-after-a-longer-ttl-were-lost.md) (`AdmissionTest`)
- [A longer window reopened a dropped table's TTL](a-longer-window-reopened-a-dropped-tables-ttl.md) (`MistakenExpiryTest`)
- [A slow clock turned the stored time back](a-slow-clock-turned-the-stored-time-back.md) (`WrongClockTest`)
- [A materialized view kept what a correction changed, without a word](a-view-kept-what-a-correction-changed.md) (`SparedBucketsTest`)
- [A write landed after its 503 on a slewed clock](a-write-landed-late-on-a-slewed-clock.md) (`HeldWriteTest`)
- [One machine counted as three clocks](one-machine-counted-as-three-clocks.md) (`WrongClockTest`, `HostLabelTest`)

## Queries and views

- [A range of subqueries turned an as-of join around](a-range-of-subqueries-turned-an-as-of-join-around.md) (`AsOfBoundsTest`)
- [A factor from a left join](a-factor-from-a-left-join.md) (`TimeWeightedTest`)
- [A far date failed a comparison](a-far-date-failed-a-comparison.md) (`FarDatesTest`)
- [A later WITH query was taken for a table](a-later-with-query-was-taken-for-a-table.md) (`ExactMeaningTest`)
- [A letter as the escape of ILIKE, and the average of negative zeros](a-letter-as-the-escape-of-ilike.md) (`AgainstPostgresTest`)
- [A long IN list took quadratic time](a-long-in-list-took-quadratic-time.md) (`InListTest`)
- [A middling LIMIT was refused](a-middling-limit-was-refused.md) (`RefusedTopRowsTest`)
- [A name in another case hid the exact one](a-name-in-another-case-hid-the-exact-one.md) (`NamesInOtherCasesTest`, `StoredViewsTest`)
- [A NaN that lost its bits](a-nan-that-lost-its-bits.md) (`ParametersTest`)
- [A quoted number in an old view](a-quoted-number-in-an-old-view.md) (`StoredViewsTest`)
- [A regclass became a number](a-regclass-became-a-number.md) (`CatalogQueriesTest`)
- [A scan gave nulls for texts while their series got a large row](a-scan-lost-texts-beside-a-large-row.md) (`FirstLargeRowTest`)
- [A search of arrays copied them](a-search-of-arrays-copied-them.md) (`NanosecondsTest`)
- [A shift was joined to the time](a-shift-was-joined-to-the-time.md) (`CsvHalfOfDayTest`)
- [A silent series made a join read all history](a-silent-series-made-a-join-read-all-history.md) (`SilentSeriesTest`)
- [A table of wall-clock times](a-table-of-wall-clock-times.md) (`StatedMeaningTest`)
- [A tag with too many values to sort by](a-tag-with-too-many-values-to-sort-by.md) (`LimitsTest`)
- [A view on a table that was replaced](a-view-on-a-table-that-was-replaced.md) (`ReusedNameTest`)
- [A view read its column as it once was](a-view-read-its-column-as-it-once-was.md) (`ViewEqualsQueryTest`)
- [A walk of nested BETWEENs](a-walk-of-nested-betweens.md) (`RepeatedOperandsTest`)
- [A whole key and a window](a-whole-key-and-a-window.md) (`StatedMeaningTest`)
- [An age with the wrong sign](an-age-with-the-wrong-sign.md) (`TimeSeriesFunctionsTest`)
- [An as-of range and a computed column](an-as-of-range-and-a-computed-column.md) (`StatedMeaningTest`)
- [An empty match inside a character](an-empty-match-inside-a-character.md) (`StatedMeaningTest`)
- [An empty table that hid a full one](an-empty-table-that-hid-a-full-one.md) (`LaggingGatewayTest`, `RaceTest`)
- [An old view with two meanings](an-old-view-with-two-meanings.md) (`StoredViewsTest`)
- [A bucket's origin lost its offset in a query without WHERE](an-origin-lost-its-offset-without-where.md) (`BucketParametersTest`)
- [An origin was taken for a zone](an-origin-was-taken-for-a-zone.md) (`BucketParametersTest`, `PythonClientsTest`)
- [An unsigned column divided by a constant is whole](an-unsigned-column-divided-by-a-constant.md) (`ExactMeaningTest`, `StoredViewsTest`)
- [Counts that did not spill](counts-that-did-not-spill.md) (`SpillingTest`)
- [JSON beside a literal was quoted](json-beside-a-literal-was-quoted.md) (`CatalogQueriesTest`)
- [Nested JSON was quoted](nested-json-was-quoted.md) (`CatalogQueriesTest`)
- [A count was refused after many series were sent again](resent-series-and-scan-memory.md) (`ResentSeriesTest`)
- [Sorts that could not be cut](sorts-that-could-not-be-cut.md) (`LimitsTest`)
- [An as-of join took the far end of its range](the-far-end-of-an-as-of-range.md) (`WrappedQueriesTest`, `StatedMeaningTest`)
- [The word "today" in a text](the-word-today-in-a-text.md) (`RepeatedInsertTest`)
- [Views that the catalog did not count](views-that-the-catalog-did-not-count.md) (`CatalogSizeTest`)
- [A dropped database gave a 500](a-dropped-database-gave-a-500.md) (`StatementPairsTest`)
- [A left join with no rows on its small side got a 500](a-lookup-in-no-rows.md) (`EmptyLookupTest`)
- [An as-of join at a constant time gave the oldest row](an-as-of-join-at-a-constant-time.md) (`AsOfBoundsTest`)
- [Other filters decided an as-of join](other-filters-decided-an-as-of-join.md) (`AsOfBoundsTest`)
- [A BETWEEN turned an as-of join around](a-between-turned-an-as-of-join-around.md) (`AsOfBoundsTest`)
- [As-of joins that 0.6.0 answered](as-of-joins-that-0-6-0-answered.md) (`AsOfBoundsTest`)
- [An as-of join's answer hung on a spelling](an-as-of-join-hung-on-a-spelling.md) (`AsOfBoundsTest`)
- [A filter outranked a total in an as-of join](a-filter-outranked-a-total.md) (`AsOfBoundsTest`)

## Time-weighted aggregates and filled gaps

- [A FILTER that repeated the range](a-filter-that-repeated-the-range.md) (`HiddenTimesTest`)
- [A join that repeated the range](a-join-that-repeated-the-range.md) (`HiddenTimesTest`)
- [A lone bound that widened gap filling](a-lone-bound-that-widened-gap-filling.md) (`StatedMeaningTest`)
- [A range behind a left join](a-range-behind-a-left-join.md) (`TimeWeightedTest`)
- [A range on the other side of a match](a-range-on-the-other-side-of-a-match.md) (`TimeWeightedTest`)
- [A range that was written twice](a-range-that-was-written-twice.md) (`TimeWeightedTest`)
- [A schedule that stopped at its last sample in the range](a-schedule-that-stopped-early.md) (`StatedMeaningTest`)
- [A seam between two series](a-seam-between-two-series.md) (`TimeWeightedTest`)
- [A test of the time that also read a subquery](a-test-of-the-time-with-a-subquery.md) (`StatedMeaningTest`)
- [A value that was held past hidden rows](a-value-held-past-hidden-rows.md)
- [A view that cut the range to fill](a-view-that-cut-the-gaps-short.md) (`WrappedQueriesTest`)
- [A view that cut the range of ON](a-view-that-cut-the-range-of-on.md) (`StatedMeaningTest`)
- [A materialized view with gap filling that could not be read](an-unreadable-view-with-gap-filling.md) (`StatedMeaningTest`)
- [Harmless tests of joined times](harmless-tests-of-joined-times.md) (`HiddenTimesTest`)
- [Harmless tests of units and lifetimes](harmless-tests-of-units-and-lifetimes.md) (`HiddenTimesTest`)
- [Rewrites that changed time-weighted values](rewrites-that-changed-weighed-values.md) (`WrappedQueriesTest`)
- [Several series weighed as one](series-weighed-as-one.md) (`WrappedQueriesTest`, `StatedMeaningTest`)
- [Tests that hid a stretch of time](tests-that-hid-a-stretch-of-time.md) (`HiddenTimesTest`)
- [The wrong sample next to a range](the-wrong-sample-next-to-a-range.md) (`WrappedQueriesTest`)
- [A range in each branch of a UNION was refused](a-range-in-each-branch-of-a-union.md) (`TimeWeightedTest`, `WeighingLawsTest`)
- [A subquery as the bound in a LEFT JOIN was refused](a-subquery-as-bound-in-a-left-join.md) (`TimeWeightedTest`, `WeighingLawsTest`)
- [A time-weighted total changed with its zone or shift](a-total-in-another-zone.md) (`WeighingLawsTest`, `TimeWeightedTest`)
- [A UNION lost the samples next to its range](a-union-lost-its-edge-samples.md) (`WeighingLawsTest`)
- [A value held past its stale marker](a-value-held-past-its-stale-marker.md) (`StaleMarkersTest`, `ComputedMarkersTest`, `StaleMarkerVersionsTest`)
- [Stale markers were lost behind a subquery](markers-lost-behind-a-subquery.md) (`ComputedMarkersTest`)
- [A FILTER kept the stale markers that it drops](a-filter-kept-stale-markers.md) (`ComputedMarkersTest`)
- [Stale markers were lost in joins, windows and views](markers-lost-in-joins-windows-and-views.md) (`ComputedMarkersTest`)
- [A materialized view bridged stale markers](a-view-bridged-stale-markers.md) (`StoredMarkersTest`)
- [A view's stddev bridged a marker](a-views-stddev-bridged-a-marker.md) (`StoredMarkersTest`)
- [A FILTER on the value used no view](a-filter-used-no-view.md) (`StaleMarkersTest`)
- [Two more queries used no view](two-more-queries-used-no-view.md) (`StaleMarkersTest`, `RollupTest`)
- [A view's FILTER and CASE twins were refused](a-views-twins-were-refused.md) (`StoredMarkersTest`)
- [IS TRUE was taken for a FILTER](is-true-was-taken-for-a-filter.md) (`ComputedMarkersTest`)
- [Another series' marker ended a CASE](another-series-marker-ended-a-case.md) (`ComputedMarkersTest`)
- [A date as the time of a time-weighted aggregate](a-date-as-the-weighed-time.md) (`TimeWeightedTest`)
- [A date that was built from parts lost its zone](a-date-from-parts-lost-its-zone.md) (`TimeWeightedTest`)
- [A timestamp that was built from parts lost its zone](a-built-timestamp-lost-its-zone.md) (`TimeWeightedTest`)
- [One time-weighted aggregate excused another](one-aggregate-excused-another.md) (`TimeWeightedTest`)

## Nanoseconds over PostgreSQL

- [An aggregate counted nanoseconds](an-aggregate-counted-nanoseconds.md) (`MicrosecondKeysTest`)
- [A time of day missed its row](a-time-of-day-missed-its-row.md), open (`MicrosecondKeysTest`)
- [A bound at 999 nanoseconds](a-bound-at-999-nanoseconds.md) (`StatedMeaningTest`)
- [A copy refused for integer tags](a-copy-refused-for-integer-tags.md) (`NanosecondsTest`)
- [A delete by a copied time](a-delete-by-a-copied-time.md) (`NanosecondsTest`)
- [A sent list in a union](a-sent-list-in-a-union.md) (`NanosecondsTest`)
- [A sent time after DISTINCT](a-sent-time-after-distinct.md) (`NanosecondsTest`)
- [A sent time among stored ones](a-sent-time-among-stored-ones.md) (`NanosecondsTest`)
- [An hour that was off by a microsecond](an-hour-off-by-a-microsecond.md) (`StatedMeaningTest`)
- [An included end at 999 nanoseconds](an-included-end-at-999-nanoseconds.md) (`StatedMeaningTest`)
- [EXCEPT missed the times that a driver sent](except-missed-sent-times.md) (`NanosecondsTest`)
- [Functions that missed sent times](functions-that-missed-sent-times.md) (`NanosecondsTest`)
- [Sent times in a WITH that is used twice](sent-times-in-a-shared-with.md) (`StatedMeaningTest`)
- [A copied row overwrote its neighbour](a-copied-row-overwrote-its-neighbour.md) (`NanosecondsTest`)
- [A correction took one event for another](a-correction-took-one-event-for-another.md) (`NanosecondsTest`, `MicrosecondModelTest`)
- [Groups and sorts disagreed with comparisons of times](groups-and-sorts-disagreed-with-comparisons.md) (`MicrosecondKeysTest`, `NanosecondsTest`, `MicrosecondPlansTest`)
- [Groups by the microsecond merged events](groups-by-the-microsecond-merged-events.md) (`NanosecondsTest`)
- [A stored join to groups repeated rows](a-stored-join-repeated-rows.md) (`NanosecondsTest`)
- [A stored WITH query merged events](a-stored-with-query-merged-events.md) (`NanosecondsTest`)
- [A stored join cut only the outer groups](a-stored-join-cut-only-the-outer-groups.md) (`NanosecondsTest`)
- [A stored join missed other ways to match a key](a-stored-join-missed-other-matches.md) (`NanosecondsTest`)

## PostgreSQL clients

- [A bad argument in a batch's query left the rows before it](a-bad-argument-in-a-batchs-query.md) (`BatchesTest`)
- [A driver's batch brought back a truncated value](a-batch-brings-back-a-truncated-value.md) (`HeldBatchTest`)
- [A batch with subqueries, stored in part](a-batch-with-subqueries-stored-in-part.md) (`BatchesTest`)
- [A driver's cancel was ignored at another gateway](a-cancel-at-another-gateway.md) (`RunningQueriesTest`, `CancelWithoutCoordinatorsTest`)
- [A change made by describing it](a-change-made-by-describing-it.md) (`OneOutcomeTest`)
- [A COPY confirmed before its commit](a-copy-confirmed-before-its-commit.md) (`OneOutcomeTest`)
- [A cursor saw its block's later DELETE](a-cursor-saw-its-blocks-delete.md) (`CursorsTest`)
- [A cursor saw its transaction's later inserts](a-cursor-saw-later-inserts.md) (`CursorsTest`)
- [A cursor that outlived its savepoint](a-cursor-that-outlived-its-savepoint.md) (`CursorsTest`)
- [A description changed a bucket's origin](a-description-changed-a-buckets-origin.md) (`BucketParametersTest`)
- [A full window hid a lost client](a-full-window-hid-a-lost-client.md) (`LocksTest`)
- [A held cursor after a failed commit](a-held-cursor-after-a-failed-commit.md) (`CursorsTest`)
- [A large row ended a batch without saying what was stored](a-large-row-ended-a-batch-without-its-account.md) (`CrowdedBatchesTest`)
- [A parameter with several types](a-parameter-with-several-types.md) (`ParametersTest`)
- [A prepared change that ran twice](a-prepared-change-that-ran-twice.md) (`OneOutcomeTest`)
- [A query of a batch's own rows failed after they were stored](a-query-of-a-batchs-own-rows.md) (`BatchesTest`, `BatchTrialTest`)
- [A stray end marker in COPY](a-stray-end-marker-in-copy.md) (`CopyTest`)
- [A time minus a parameter](a-time-minus-a-parameter.md) (`ParametersTest`)
- [A time-out that cancelled nothing](a-time-out-that-cancelled-nothing.md) (`LaggingGatewayTest`)
- [An unfetched cursor saw later changes](an-unfetched-cursor-saw-later-changes.md)
- [A cursor ended early after its transaction's TRUNCATE](cursor-ended-early-after-truncate.md) (`CursorsTest`)
- [`now()` ran backwards in a batch](now-ran-backwards-in-a-batch.md) (`BatchesTest`)
- [pgjdbc could not connect from the zone EST](pgjdbc-could-not-connect-from-est.md) (`PgjdbcTest`)
- [A prepared batch ran twice](prepared-batch-ran-twice.md) (`PreparedBatchTest`)

## Import and export

- [An import filled the table without the mark](an-import-filled-the-table-without-the-mark.md) (`ImportExportTest`)
- [Parquet failed with a `noexec` temporary folder](parquet-failed-with-a-noexec-temporary-folder.md) (`NativeCodeTest`)
- [An import needed the coordinators](an-import-needed-the-coordinators.md) (`ImportWithoutCoordinatorsTest`, `LaggingGatewayTest`)
- [An import passed its check, and stopped at a closed time](an-import-stopped-at-a-closed-time.md) (`DeclaredTablesTest`)
- [A day that was taken for a field](a-day-that-was-taken-for-a-field.md) (`TimeWeightedTest`)
- [A million series at one moment could not be exported](a-million-series-could-not-be-exported.md) (`ImportExportTest`)
- [A column of text decided the decimal mark](a-text-column-decided-the-decimal-mark.md) (`CsvValuesTest`)
- [A vague word outranked the time's name](a-vague-word-outranked-the-times-name.md) (`CsvUnclearTest`)
- [A view was exported out of order](a-view-exported-out-of-order.md) (`ImportExportTest`)
- [A wide Parquet result broke off](a-wide-parquet-result-broke-off.md) (`ParquetResultTest`)
- [A column of zones was read only at the top of a file](a-zone-column-was-read-only-at-the-top.md) (`CsvValuesTest`)
- [A zone in a heading was taken as UTC](a-zone-in-a-heading-was-taken-as-utc.md) (`CsvTimesTest`)
- [A zone that stood with each time was guessed](a-zone-in-a-value-was-guessed.md) (`CsvValuesTest`)
- [A zone in words was taken as UTC](a-zone-in-words-was-taken-as-utc.md) (`CsvTimesTest`)
- [A zone told in prose](a-zone-told-in-prose.md) (`CsvUnclearTest`)
- [A zone under its label](a-zone-under-its-label.md) (`CsvUnclearTest`)
- [With `--merge`, an earlier row overwrote its correction](an-earlier-row-overwrote-its-correction.md) (`ImportExportTest`)
- [An empty column erased values](an-empty-column-erased-values.md) (`DeclaredTablesTest`)
- [An empty export made no table](an-empty-export-made-no-table.md) (`ImportExportTest`)
- [An export across a rename passed for whole](an-export-across-a-rename-passed-for-whole.md) (`ImportExportTest`)
- [An export came back different](an-export-came-back-different.md) (`ImportExportTest`, `CsvLayoutTest`)
- [An export imported as other rows](an-export-imported-as-other-rows.md) (`DeclaredTablesTest`)
- [An export lost a NaN's bits](an-export-lost-a-nans-bits.md) (`ImportExportTest`)
- [An export of long texts ran out of memory](an-export-of-long-texts-ran-out-of-memory.md) (`WideExportTest`)
- [An export got its name before it was on disk](an-export-was-renamed-without-a-sync.md)
- [An exported column whose name is a date](an-exported-name-that-is-a-date.md) (`ImportExportTest`)
- [An exported text looks like rows](an-exported-text-that-looks-like-rows.md) (`ImportExportTest`)
- [An import altered three kinds of value](an-import-altered-three-kinds-of-value.md) (`CsvValuesTest`)
- [An import did not name the cause](an-import-did-not-name-the-cause.md) (`CsvTimesTest`)
- [An import dropped a column of `None`](an-import-dropped-a-column-of-none.md) (`CsvValuesTest`)
- [An import misread declared columns](an-import-misread-declared-columns.md) (`DeclaredTablesTest`, `ResultFilesTest`)
- [An import missed a tag, and files overwrote each other](an-import-missed-a-tag.md) (`ImportExportTest`)
- [An import overrode a column of zones](an-import-overrode-a-column-of-zones.md) (`CsvStatedOffsetTest`)
- [An import refused clear times](an-import-refused-clear-times.md) (`CsvTimesTest`)
- [An import skipped a UNIQUE](an-import-skipped-a-unique.md) (`DeclaredTablesTest`)
- [An import still misreads some files](an-import-still-misreads-some-files.md) (`CsvUnclearTest`, `CsvHalfOfDayTest`)
- [An import stopped half-way](an-import-stopped-half-way.md) (`DeclaredTablesTest`, `WideExportTest`)
- [An import that stored nothing said that it had stored the rest](an-import-that-stored-nothing-said-otherwise.md) (`ImportExportTest`)
- [An import took a title for the names](an-import-took-a-title-for-names.md) (`CsvUnclearTest`, `CsvHalfOfDayTest`)
- [An import took units for names, and missed zones](an-import-took-units-for-names.md) (`CsvUnclearTest`)
- [An unclosed quote ended an import of line protocol](an-unclosed-quote-ended-an-import.md) (`ImportExportTest`)
- [An import's check missed equal intervals, and counted past 100%](import-missed-equal-intervals.md) (`DeclaredTablesTest`, `ProgressTest`)
- [Numbers among names and in titles](numbers-among-names-and-in-titles.md) (`CsvUnclearTest`)
- [Parquet's text did not fill an integer tag](parquet-text-did-not-fill-an-integer-tag.md) (`DeclaredTablesTest`)
- [The import's check of UNIQUE ignored the order of rows](the-check-of-unique-ignored-order.md) (`DeclaredTablesTest`)
- [Two exports did not import](two-exports-did-not-import.md) (`DeclaredTablesTest`)
- [A broken CSV looked whole over HTTP/1.0](a-broken-csv-looked-whole-over-http-1-0.md) (`ResultFilesTest`)
- [An export gave up at a short outage](an-export-gave-up-at-a-short-outage.md) (`RetryTest`)
- [An import misread numbers and years](an-import-misread-numbers-and-years.md) (`CsvValuesTest`, `DeclaredTablesTest`)
- [An import missed a new table's TTL](an-import-missed-a-new-tables-ttl.md) (`ImportExportTest`)
- [An import passed over its options](an-import-passed-over-its-options.md) (`ImportExportTest`, `ResultFilesTest`)
- [An InfluxDB dump did not import whole](an-influxdb-dump-did-not-import-whole.md) (`ImportExportTest`, `LineParserTest`)
- [The guide for InfluxDB left forecasts behind](the-influxdb-guide-left-forecasts-behind.md) (`InfluxGuideTest`)

## Backups and the archive

- [A backup deleted its neighbours](a-backup-deleted-its-neighbours.md) (`BackupsTest`)
- [A backup failed beside ordinary schema changes](a-backup-failed-under-churn.md) (`BackupsUnderChangeTest`)
- [A backup held expired rows without their corrections](a-backup-held-expired-rows-uncorrected.md) (`ExpiryBoundariesTest`)
- [A backup held half of a block](a-backup-held-half-of-a-block.md) (`WholeBackupTest`)
- [A backup held a new column without an earlier one](a-backup-held-only-the-later-column.md) (`BackupsUnderChangeTest`)
- [A backup lacked rows that expired while it ran](a-backup-lacked-rows-that-expired-meanwhile.md) (`ExpiryBoundariesTest`)
- [A backup held a database without its tokens](a-backup-lost-a-dropped-databases-tokens.md) (`BackupsUnderChangeTest`)
- [A backup lacked the rows that a later, shorter TTL hid](a-backup-lost-rows-to-a-later-ttl.md) (`ExpiryBoundariesTest`)
- [A backup missed a table that had split and was brought back](a-backup-missed-an-undrop-after-a-split.md) (`BackupsUnderChangeTest`)
- [A backup missed an UNDROP in its 16th pass](a-backup-missed-an-undrop-in-its-16th-pass.md) (`BackupsUnderChangeTest`)
- [A backup on a hung share never ended](a-backup-on-a-hung-share-never-ended.md) (`BackupsTest`)
- [A hung listing named no folder](a-hung-listing-named-no-folder.md) (`SilentFolderTest`)
- [An INSERT that 0.6.0 refused kept its key at the next site](a-refused-insert-kept-its-key.md) (`EarlierArchiveTest`)
- [`archive forget` refused a hand-over's name](forget-refused-a-hand-overs-name.md) (`ArchiveTest`)
- [One backup kept every database from deleting expired rows](a-backup-stopped-all-expiry.md) (`ExpiryBoundariesTest`, `RollupTest`)
- [An incremental backup trusted the names of files](a-backup-trusted-names.md) (`BackupsTest`)
- [A cancelled backup deleted a finished one](a-cancelled-backup-deleted-a-finished-one.md) (`BackupsTest`)
- [A restore to a name in use held up that database](a-doomed-restore-held-up-its-namesake.md) (`BackupsTest`)
- [A failover ended a backup's pass](a-failover-ended-a-backups-pass.md) (`BackupsUnderChangeTest`)
- [The next site lacked a hand-over's last round](a-hand-over-lacked-its-last-round.md) (`HandOverTest`)
- [A hung folder held the memory for all copies](a-hung-folder-held-the-memory-for-copies.md) (`S3BackupTest`, `CopyMemoryTest`)
- [A hung share stopped a coordinator](a-hung-share-stopped-a-coordinator.md) (`HungFolderTest`)
- [A restore dropped a view's expired buckets unasked](a-restore-dropped-expired-buckets-unasked.md) (`WholeBackupTest`)
- [A restore from a silent bucket answered 500](a-restore-from-a-silent-bucket-answered-500.md) (`SilentFolderTest`)
- [A restore stopped every leader](a-restore-stopped-every-leader.md) (`UpgradeTest`)
- [A restore took another cluster's history](a-restore-took-another-clusters-history.md) (`ArchiveTest`)
- [A woken leader overwrote a backup's header](a-woken-leader-overwrote-a-header.md) (`FirstWriteTest`)
- [An INSERT during a slow backup stopped queries](an-insert-in-a-slow-backup-stopped-queries.md) (`BackupsUnderChangeTest`)
- [A backup held half of a migration](backup-held-half-of-a-migration.md) (`BackupsUnderChangeTest`)
- [Backups succeeded over a decayed file](backups-succeeded-over-a-decayed-file.md) (`BackupsTest`)
- [Collectors waited for a slow backup](collectors-waited-for-a-slow-backup.md) (`BackupsUnderChangeTest`)
- [Late requests to a backup folder, and what failed backups left](late-requests-to-a-backup-folder.md) (`BackupsTest`)
- [One damaged header blocked a folder of backups](one-damaged-header-blocked-a-folder.md) (`BackupsTest`)
- [A restored database was unreadable after a restart](restored-objects-vanished-at-a-restart.md) (`WholeBackupTest`)
- [Rows moved past a backup](rows-moved-past-a-backup.md) (`BackupsUnderChangeTest`)
- [The text of a restored view names the original database](the-text-of-a-restored-view.md) (`ViewsTest`)
- [A twice-restored table refused writes](twice-restored-table-refused-writes.md) (`WholeBackupTest`)
- [A host without the mount split the archive](a-bare-mount-point-split-the-archive.md) (`ArchiveMishapsTest`, `ArchiveOnBadStoresTest`)
- [A cancellation made two sites serve, and `forget` stopped a live archive](a-cancellation-made-two-sites-serve.md) (`HandOverTest`, `ArchiveTest`)
- [A blackout failed a block that held its tables](a-blackout-failed-a-held-block.md) (`BlockCommitTest`)
- [A failed cancellation still counted](a-failed-cancellation-still-counted.md) (`HandOverTest`)
- [A restore missed a cancellation by 0.6.0](a-restore-missed-a-cancellation-by-0-6-0.md) (`HandOverTest`, `S3ArchiveTest`)
- [A running restore missed a cancellation](a-running-restore-missed-a-cancellation.md) (`HandOverTest`)
- [A cancelled restore took the hand-over](a-cancelled-restore-took-the-hand-over.md) (`HandOverTest`)
- [A forced cancellation gave up its record at the first error](a-forced-cancellation-gave-up-its-record.md) (`HandOverTest`)
- [A forced cancellation after a rehearsal left no trace](a-forced-cancellation-left-no-trace.md) (`HandOverTest`)
- [A hand-over from 0.6.0 was refused](a-hand-over-from-0-6-0-was-refused.md) (`EarlierArchiveTest`, `HandOverTest`)
- [The keys of a dropped database stayed behind](the-keys-of-a-dropped-database-stayed-behind.md) (`HandOverTest`)
- [An archivist whose uploads hung stayed in office](an-archivist-whose-uploads-hung-stayed.md) (`ArchiveFoldersTest`)
- [A statement amid an election could not be undone](a-statement-amid-an-election-could-not-be-undone.md) (`CheckpointOrderTest`)
- [A refusal was taken for a read-only archive](a-refusal-was-taken-for-a-read-only-archive.md) (`S3ArchiveTest`, `HandOverTest`)
- [Large commits made a chain that no heap held](a-chain-larger-than-a-heap.md) (`ArchiveMishapsTest`, `EarlierArchiveTest`)
- [A keyed statement ran again at the next site](a-keyed-statement-ran-again-at-the-next-site.md) (`HandOverTest`, `InheritedKeysTest`)
- [A lost file passed the lag and a hand-over](a-lost-archive-file-went-unnoticed.md) (`ArchiveMishapsTest`, `ArchiveOnBadStoresTest`)
- [A moment amid a restore had its database, empty](a-moment-amid-a-restore.md) (`ArchiveFoldersTest`)
- [A refused write landed after a cancelled hand-over](a-refused-write-landed-after-a-cancelled-hand-over.md) (`SiteChangeUnderFaultsTest`, `HandOverTest`)
- [A restore refused collectors' lines for good](a-restore-refused-collectors-for-good.md) (`ArchiveFoldersTest`)
- [A write into a raised TTL waited for the fetch](a-raised-ttl-waited-for-the-fetch.md) (`AttachTest`)
- [A silent bucket stopped flushes and recent queries](a-silent-bucket-stopped-flushes.md) (`AttachTest`)
- [A slewed clock tore checkpoints](a-slewed-clock-tore-checkpoints.md) (`CheckpointOrderTest`, `LeaderClockTest`)
- [An empty `--at` restored the latest moment](an-empty-at-restored-the-latest-moment.md) (`S3ArchiveTest`)
- [`archive start` cut the keep to 14 days](archive-start-cut-the-keep.md) (`ArchiveFoldersTest`)
- [Gaps opened without their documented causes](gaps-without-their-causes.md) (`ArchiveMishapsTest`, `ArchiveOnBadStoresTest`)
- [One node without the bucket stopped the archive](one-node-stopped-the-archive.md) (`ArchiveMishapsTest`, `ArchiveOnBadStoresTest`)
- [A step of the leader's clock gave another moment](the-archive-believed-the-leaders-clock.md) (`ArchiveClocksTest`)
- [The catalog overtook a stray stamp](the-catalog-overtook-a-stray-stamp.md) (`ArchiveMishapsTest`)
- [The console hid a hand-over](the-console-hid-a-hand-over.md) (`ConsoleArchiveTest`)
- [The old site answered from stale rows, and dropped tokens alone](the-old-site-answered-from-stale-rows.md) (`HandOverTest`, `S3ArchiveTest`)
- [Backups to many folders used up a host's threads](threads-for-each-folder.md) (`PlaceThreadsTest`)
- [A copy, or a return to a cold copy, shared a history](two-pasts-in-one-history.md) (`ArchiveMishapsTest`, `ArchiveOnBadStoresTest`)

## Copies of a cluster

- [A backup left out rows that bore a copy's stamp](a-backup-dropped-rows-with-a-copys-stamp.md) (`CheckpointsTest`)
- [A cloned host took another's names](a-cloned-host-took-anothers-names.md) (`TakenAddressTest`)
- [A copy of the coordinators asked the original's gateway](a-copy-asked-the-originals-gateway.md) (`SimulationTest`)
- [A copy called a revoked lease's node](a-copy-called-a-revoked-leases-node.md) (`RebootedCoordinatorsTest`, `BackupsUnderChangeTest`)
- [A copy of a cluster destroyed the original's rows](a-copy-of-a-cluster-destroyed-the-original.md) (`MovedCoordinatorsTest`, `FollowerCatalogTest`)
- [A copy under the same names](a-copy-under-the-same-names.md) (`CopyUnderTheSameNamesTest`)
- [A copy went on with its original's backup](a-copy-went-on-with-its-originals-backup.md) (`CopiedBackupTest`, `RebootedCoordinatorsTest`)
- [A copy's backups among the checks](a-copys-backups-among-the-checks.md) (`RebootedCoordinatorsTest`)
- [A copy's objects failed the original's backups](a-copys-objects-failed-the-originals-backups.md) (`CopiedBackupTest`, `BackupsUnderChangeTest`)
- [A reboot revoked sound leases](a-reboot-revoked-sound-leases.md) (`RebootedCoordinatorsTest`)
- [A stranger answered for a disk](a-stranger-answered-for-a-disk.md) (`TakenAddressesTest`, `PactWitnessesTest`)
- [A stranger called a log empty](a-stranger-called-a-log-empty.md) (`LogSealTest`)
- [Commands took another cluster for their own](commands-took-another-cluster-for-their-own.md) (`ClusterFolderTest`)
- [Look-alikes among the faults](look-alikes-among-the-faults.md) (`CopyUnderTheSameNamesTest`)
- [Two coordinators took turns at a name](two-coordinators-took-turns-at-a-name.md) (`RebootedCoordinatorsTest`)

## Accepting a loss

- [A cluster seemed to serve before its salvage](a-cluster-seemed-to-serve-before-its-salvage.md) (`SalvageTest`)
- [A dropped field came back with the reserved NULL](a-dropped-field-came-back-with-the-reserved-null.md) (`LostFlushTest`)
- [After an accepted loss, a split on 0.5.0 dropped its parent's last rows](a-lost-split-dropped-its-parents-last-rows.md) (`LostPromiseTest`)
- [A mended field showed the values of a lost column](a-mended-field-showed-a-lost-column.md) (`LostFlushTest`)
- [A new column showed a lost one's cells](a-new-column-showed-a-lost-ones-cells.md) (`AcceptedLossTest`)
- [An accepted loss stopped gateways from following the catalog](an-accepted-loss-broke-the-gateways-catalogs.md) (`LostFlushTest`)
- [An accepted loss deleted a split's children](an-accepted-loss-deleted-a-splits-children.md) (`AcceptedLossTest`)
- [An accepted loss dropped a dead owner's log](an-accepted-loss-dropped-a-dead-owners-log.md) (`LostFlushTest`)
- [An accepted loss gave no table back](an-accepted-loss-gave-no-table-back.md) (`AcceptedLossTest`)
- [An accepted loss in mid-upgrade](an-accepted-loss-in-mid-upgrade.md) (`AcceptedLossTest`, `OldCatalogGuardTest`)
- [An accepted loss missed an undropped table](an-accepted-loss-missed-an-undropped-table.md) (`AcceptedLossTest`)
- [An accepted loss overlooked new disk nodes](an-accepted-loss-overlooked-new-disk-nodes.md) (`SalvageTest`)
- [An accepted loss reused ids](an-accepted-loss-reused-ids.md) (`AcceptedLossTest`)
- [An accepted loss reused serial values](an-accepted-loss-reused-serial-values.md) (`AcceptedLossTest`, `SalvageTest`)
- [An accepted loss showed the value that is reserved for NULL](an-accepted-loss-showed-the-reserved-null.md) (`LostFlushTest`)
- [An accepted loss undid a DELETE](an-accepted-loss-undid-a-delete.md) (`LostFlushTest`, `LostPromiseTest`)
- [Rows that were seen after an accepted loss vanished later](rows-seen-after-an-accepted-loss-vanished.md) (`LostFlushTest`)
- [Three coordinators lost splits and withdrawals at an accepted loss](three-coordinators-lost-splits-and-withdrawals.md) (`LostPromiseTest`, `WithdrawnWritesTest`)
- [A late arbiter undid an accepted loss](a-late-arbiter-undid-an-accepted-loss.md) (`ErasTest`)
- [A salvage held the name of every object](a-salvage-held-every-objects-name.md) (`SalvageMemoryTest`)
- [An accepted loss believed a clock in doubt](an-accepted-loss-believed-a-doubted-clock.md) (`LoneHostTimeTest`)
- [An accepted loss purged an undropped table](an-accepted-loss-purged-an-undropped-table.md) (`SalvageTest`)
- [An accepted loss showed a purged table as empty](an-accepted-loss-showed-a-purged-table-as-empty.md) (`SalvageTest`)
- [An accepted loss waited for a removed disk node](an-accepted-loss-waited-for-a-removed-disk.md) (`SalvageTest`)
- [An accepted loss went on beside a cut](an-accepted-loss-went-on-beside-a-cut.md) (`SalvageTest`)
- [Procedures ran before the salvage](procedures-ran-before-the-salvage.md) (`LossAmidProceduresTest`)

## Disks, logs and objects

- [A new cluster's logs had three replicas](a-new-clusters-logs-had-three-replicas.md), open
- [A boot on a full disk passed for a new disk](a-boot-on-a-full-disk-passed-for-a-new-disk.md) (`SecondFailureTest`)
- [A change on full disks barred the drop that would free them](a-change-on-full-disks-barred-the-drop.md) (`BlockCommitTest`)
- [A compaction that caused its own refusal kept the disks full](a-compaction-that-caused-its-own-refusal.md) (`StorageNodeTest`, `SafetyRulesTest`)
- [A damaged entry that nobody was promised](a-damaged-entry-that-nobody-was-promised.md) (`LogSealTest`)
- [A DELETE of all rows needed room](a-delete-of-all-rows-needed-room.md) (`EmptyingTest`)
- [A DELETE of all rows on full disks](a-delete-of-all-rows-on-full-disks.md) (`EmptyingTest`)
- [A digest that an earlier release had lost](a-digest-that-an-earlier-release-lost.md) (`SplitTwiceTest`)
- [A disk node that stayed unready](a-disk-node-that-stayed-unready.md) (`TakenAddressTest`, `MovedDiskTest`)
- [A drain never ended after the copies were lowered](a-drain-after-fewer-copies.md) (`LastCopyTest`)
- [A drain that left the only copy behind](a-drain-that-left-the-only-copy-behind.md) (`LastCopyTest`)
- [A drained disk held the only copy](a-drained-disk-held-the-only-copy.md) (`LastCopyTest`)
- [A compaction that ran out of disk kept it full](a-failed-compaction-kept-the-disk-full.md) (`StorageNodeTest`)
- [A full disk was called failed](a-full-disk-was-called-failed.md) (`FullDisksTest`)
- [A full disk was no spare for a failover](a-full-disk-was-no-spare.md) (`FullDisksTest`, `ReserveTest`)
- [A long log did not fit a full disk](a-long-log-did-not-fit-a-full-disk.md) (`FullDisksTest`, `LogSealTest`)
- [A log sealed away on silence](a-log-sealed-away-on-silence.md) (`LastCopyTest`, `LogSealTest`)
- [A lost sector that passed for a torn write](a-lost-sector-that-passed-for-a-torn-write.md) (`LogStorageTest`)
- [A repair can fill the remaining disks](a-repair-can-fill-the-remaining-disks.md) (`RepairRoomTest`, `ThirdCopiesTest`)
- [A region that split twice referred to objects that were gone](a-second-split-wanted-a-lost-digest.md) (`SplitTwiceTest`)
- [A shorter TTL freed nothing on full disks](a-shorter-ttl-freed-nothing-on-full-disks.md) (`ExpiryBoundariesTest`, `ExpiryWithoutRoomTest`)
- [A shorter TTL freed space late](a-shorter-ttl-freed-space-late.md) (`FullDiskRecipeTest`)
- [A silent host drained from three](a-silent-host-drained-from-three.md) (`LastCopyTest`)
- [A writer shunned its disks at their new addresses](a-writer-that-shunned-its-moved-disks.md) (`MovedDiskTest`)
- [All up, with one copy of a log](all-up-with-one-copy-of-a-log.md) (`LastCopyTest`)
- [All up, with one copy of three](all-up-with-one-copy-of-three.md) (`LastCopyTest`)
- [An object that was being written passed for gone](an-object-on-its-way-passed-for-gone.md) (`SimulationTest`)
- [An older copy written over a journal](an-older-copy-written-over-a-journal.md) (`LostFilesTest`)
- [An unreadable sector kept a disk node down](an-unreadable-sector-kept-a-disk-node-down.md) (`LogStorageTest`)
- [Damage to the last write of an only copy passed for a tear](damage-to-the-last-write-of-an-only-copy.md) (`LogStorageTest`, `RatisConsensusTest`)
- [Disk nodes looked safer than they were](disks-looked-safer-than-they-were.md) (`ThreeCopiesTest`, `ClusterFolderTest`)
- [Files removed under a running disk node](files-removed-under-a-running-disk-node.md) (`LostFilesTest`)
- [On full disks, one more failure ended all queries](full-disks-and-one-more-failure.md) (`FullDisksTest`)
- [Full disks blocked a failover, and so the drop that would free them](full-disks-blocked-a-failover.md) (`FullDisksTest`)
- [A cluster looked healthy while objects had two copies](healthy-with-two-copies.md) (`ThreeCopiesTest`)
- [Long texts could be flushed, but not compacted](long-texts-that-could-not-be-compacted.md) (`MemoryTest`)
- [Millions of rows of one key stopped a region's flushes](millions-of-rows-of-one-key.md) (`MemoryTest`)
- [One drop deleted other tables' folders](one-drop-deleted-other-tables-folders.md) (`AcceptedLossTest`)
- [One machine counted as two hosts](one-machine-as-two-hosts.md) (`TakenAddressTest`, `HostLabelTest`)
- [One unreachable disk stopped all flushes](one-unreachable-disk-stopped-all-flushes.md) (`UnevenFaultsTest`)
- [Overlapping runs that did not fit in memory together](overlapping-runs-that-did-not-fit.md) (`OverlappingTextsTest`, `WideRowTest`)
- [Rack risks that were not named](rack-risks-that-were-not-named.md) (`ClusterFolderTest`)
- [The removal of a node that wakes](removal-of-a-node-that-wakes.md) (`WokenRemovalTest`)
- [Repair ignored free space](repair-ignored-free-space.md) (`CrampedDisksTest`, `DiskConditionTest`)
- [Two runs of long texts could never be compacted](two-runs-of-long-texts-never-compacted.md) (`OverlappingTextsTest`, `MemoryBudgetTest`)

## Coordinators and elections

- [A stopping member waited for its own log](a-stopping-member-waited-for-its-own-log.md) (`StoppingTest`)
- [An arbiter beside a late coordinator got a vote](an-arbiter-beside-a-late-coordinator-got-a-vote.md) (`RackRisksTest`)
- [A coordinator could not start on a full disk](a-coordinator-could-not-start-on-a-full-disk.md) (`FullDiskStartTest`)
- [A deposed leader sent a snapshot in its successor's term](a-deposed-leader-sent-a-snapshot.md) (`ElectionTest`)
- [An election on a full disk emptied the Raft term](a-full-disk-emptied-the-raft-term.md) (`TermFileTest`)
- [A leader that lost its large packets stayed in office](a-leader-that-lost-its-large-packets.md) (`PartlyCutLeaderTest`)
- [A lone coordinator on an older folder](a-lone-coordinator-on-an-older-folder.md) (`OldCatalogGuardTest`, `LostFilesTest`)
- [A move waited for a lone coordinator](a-move-waited-for-a-lone-coordinator.md) (`KnownWaitsTest`, `LostPromiseTest`)
- [A moved leader and its nodes waited for each other](a-moved-leader-and-its-nodes-waited-for-each-other.md) (`IntroductionsTest`)
- [A region that is being moved waits for the coordinators](a-moving-region-waits-for-the-coordinators.md) (`KnownWaitsTest`)
- [A pact is announced before it vouches](a-pact-is-announced-before-it-vouches.md)
- [A pact waited for calls to a silent peer](a-pact-waited-for-a-silent-peer.md) (`RatisConsensusTest`, `AbsencesTest`)
- [A pact was dropped without cause](a-pact-was-dropped-without-cause.md) (`AbsencesTest`)
- [A restarted coordinator is ready before its pact](a-restarted-coordinator-is-ready-before-its-pact.md)
- [A void pact forgotten by new disks](a-void-pact-forgotten-by-new-disks.md) (`LostFilesTest`)
- [A voter that was half refilled](a-voter-that-was-half-refilled.md) (`ArbiterTest`)
- [A witness whose address was forgotten](a-witness-whose-address-was-forgotten.md)
- [An arbiter without a vote could not be removed](an-arbiter-without-a-vote-could-not-be-removed.md) (`ArbiterRemovalTest`, `ArbiterTest`)
- [An arbiter without a vote counted as a coordinator](an-arbiter-without-a-vote-counted-as-a-coordinator.md) (`ArbiterTest`)
- [The loss of an arbiter's rack stopped failovers](an-arbiters-rack-stopped-failovers.md) (`RackRisksTest`, `ArbiterTest`)
- [An emptied node waited for coordinators that had moved](an-emptied-node-waited-for-coordinators-that-had-moved.md) (`MovedCoordinatorsTest`)
- [An emptied node waited though one coordinator stayed](an-emptied-node-waited-though-one-coordinator-stayed.md) (`MovedCoordinatorsTest`)
- [An empty catalog under an old cluster id](an-empty-catalog-under-an-old-id.md) (`LastCatalogTest`, `OldCatalogGuardTest`)
- [An older folder acknowledged changes](an-older-folder-acknowledged-changes.md) (`OldCatalogGuardTest`)
- [Leaders that found themselves cut off passed the role round](cut-off-leaders-passed-the-role-round.md) (`DoubtfulHostTest`)
- [Outdated coordinators gave out leases](outdated-coordinators-gave-out-leases.md) (`OldCatalogGuardTest`, `OldFoldersTest`)
- [A raised patience kept a leader that lost its large packets](patience-kept-a-jammed-leader.md) (`PartlyCutLeaderTest`, `LargePacketsTest`)
- [Ratis logged `available = -2 < 0`](ratis-counts-permits-after-closing.md) (`RatisConsensusTest`)
- [Slow votes elected nobody](slow-votes-elected-nobody.md) (`ElectionTest`)
- [The Raft log forked](the-raft-log-forked.md) (`ForkTest`)
- [The Raft log's folder](the-raft-logs-folder.md) (`LogFolderTest`)
- [Three waits of pacts](three-waits-of-pacts.md) (`AbsencesTest`)
- [Voters deferred to a leader that could not win](voters-deferred-to-a-cut-off-leader.md) (`PartlyCutLeaderTest`)
- [A rejecting firewall left two coordinators without a leader](a-rejecting-firewall-left-two-coordinators-without-a-leader.md) (`AbsencesTest`)
- [A restart soon after a coordinator's death stopped all failovers](a-restart-soon-after-a-coordinators-death.md) (`AbsencesTest`)
- [Leaders kept changing where leading fills a host's link](leaders-kept-changing-on-a-full-link.md) (`DoubtfulHostTest`)

## Health and failover

- [Lost large packets delay a 503](lost-large-packets-delay-a-503.md), open (`LargePacketLossTest`)
- [A drained node left a held region closed](a-drained-node-left-a-held-region-closed.md) (`LessMemoryTest`)
- [A stuck region kept gateways closed](a-stuck-region-kept-gateways-closed.md) (`LostRegionTest`, `GatewayStartTest`)
- [A rescue went to a host that was still opening its own regions](a-rescue-went-to-a-host-that-was-still-opening.md) (`RestlessHostsTest`)
- [Restarts left heirs with too many regions](restarts-left-heirs-with-too-many-regions.md) (`HeirsAfterRestartsTest`)
- [A dead disk stood for its host](a-dead-disk-stood-for-its-host.md) (`PactWitnessesTest`)
- [A drain closed a region with a held flush](a-drain-closed-a-region-with-a-held-flush.md) (`LessMemoryTest`)
- [A fatal flush killed four nodes](a-fatal-flush-killed-four-nodes.md) (`FatalWorkTest`)
- [A full link failed sound nodes over](a-full-link-failed-sound-nodes-over.md) (`HealthTest`)
- [A held flush kept its region closed](a-held-flush-kept-its-region-closed.md) (`LessMemoryTest`)
- [A host that was slow only to the disks](a-host-slow-only-to-the-disks.md) (`DoubtfulHostTest`)
- [A host that lost its large packets kept its regions](a-host-that-lost-large-packets-kept-its-regions.md) (`LostLargePacketsTest`, `LargePacketLossTest`)
- [A host without large packets kept its regions](a-host-without-large-packets-kept-its-regions.md) (`LargePacketLossTest`)
- [A new leader forgot fatal work](a-new-leader-forgot-fatal-work.md) (`FatalWorkTest`)
- [A new leader revoked what it could not seal](a-new-leader-revoked-what-it-could-not-seal.md) (`RecoveryTest`)
- [A restarted gateway was healthy but served nobody](a-restarted-gateway-was-healthy-but-served-nobody.md) (`ReadinessTest`)
- [A slow list of nodes convicted no query](a-slow-list-convicted-no-query.md) (`BlamedQueryTest`)
- [Deaths during probation went uncounted](deaths-during-probation-went-uncounted.md) (`HealthTest`, `DetectionTest`)
- [Emptied for a neighbour's cut](emptied-for-a-neighbours-cut.md) (`DoubtfulHostTest`, `HealthTest`)
- [Failovers in a row grew ever slower on busy cores](failovers-in-a-row-grew-slower.md) (`FaultsInARowTest`, `HedgedReadsTest`)
- [The leader's host was judged late on some seeds](leaders-host-judged-late.md) (`DetectionTest`)
- [One quick round hid a host's slow links](one-quick-round-hid-slow-links.md) (`DoubtfulHostTest`)
- [Orders waited after a cut had healed](orders-waited-after-a-cut-had-healed.md) (`RecoveryTest`)
- [Hosts that kept pausing put off another's failover](pausing-hosts-put-off-a-failover.md) (`DoubtfulHostTest`)
- [A query hung on a half-open connection](query-hung-on-half-open-connection.md) (`NettyNetworkTest`)
- [Relief by an incomplete survey](relief-by-an-incomplete-survey.md) (`RecoveryTest`)
- [Retries fed themselves on the leader's link](retries-that-fed-themselves.md) (`NarrowLinkTest`, `SwampedLeaderTest`)
- [Uneven faults stopped service](uneven-faults-stopped-service.md) (`UnevenFaultsTest`, `RackRisksTest`)
- [A hold ran on while disks were full](a-hold-ran-on-while-disks-were-full.md) (`AlertsTest`)
- [One late answer gave a node its time for orders anew](a-late-answer-renewed-the-time-for-orders.md) (`BusyNodesTest`)
- [A second look moved the wrong ends](a-second-look-moved-the-wrong-ends.md) (`HeldAlarmsTest`)
- [An alarm resolved as its row aged into a baseline](an-alarm-resolved-as-its-row-aged-into-a-baseline.md) (`HeldAlarmsTest`)
- [A table of delays held an alarm](a-table-of-delays-held-an-alarm.md) (`HeldAlarmsTest`)
- [A baseline moved during the hold](a-baseline-moved-during-the-hold.md) (`HeldAlarmsTest`)
- [A time-weighted alarm with an early end was held](a-weighted-alarm-with-an-early-end-was-held.md) (`HeldAlarmsTest`)
- [On full disks, a silent node was never failed over](full-disks-stopped-failovers-of-silent-nodes.md) (`StandingConditionsTest`)
- [A late leader counted serving regions as unavailable](late-leader-counted-regions-as-unavailable.md) (`OutageReportTest`)
- [A path that lost large packets stopped queries for good](path-without-large-packets-stopped-queries.md) (`StandingConditionsTest`, `NettyNetworkTest`)
- [A query waited 10 s for a greeting that was lost](query-waited-for-a-lost-greeting.md) (`NettyNetworkTest`)
- [Orderly restarts on full disks stopped a region's compactions for an hour](restarts-were-counted-against-refused-rewrites.md) (`FullDisksTest`)
- [Restored regions waited 15 s for a stalled disk node](restored-regions-waited-for-a-stalled-disk.md) (`HedgedReadsTest`)
- [Retired hosts looked like a split to each new leader](retired-hosts-looked-like-a-split.md) (`StandingConditionsTest`)
- [Each stall of a slow node counted as a relapse](stalls-of-a-slow-node-counted-as-relapses.md) (`DoubtfulHostTest`)

## Memory and overload

- [A tenant shed its debt between requests](a-tenant-shed-its-debt-between-requests.md) (`FairQueueTest`)
- [A starved gateway seldom refused](a-starved-gateway-seldom-refused.md) (`BusyNodesTest`)
- [A starved gateway refused bursts that it could store](a-starved-gateway-refused-bursts.md) (`BusyNodesTest`)
- [A large transaction stalled its gateway](a-large-transaction-stalled-its-gateway.md) (`ShortTurnsTest`)
- [A cursor that got half the memory](a-cursor-that-got-half-the-memory.md) (`MemoryBudgetTest`)
- [A flush kept a window of every field](a-flush-kept-every-fields-window.md) (`MixedShapesTest`)
- [A batch that ended with Flush stayed charged](a-flushed-batch-stayed-charged.md) (`PostgresServerTest`)
- [A long message without memory closed its connection](a-long-message-without-memory.md) (`PostgresServerTest`, `EndedCopyTest`)
- [A long tag was sent again for each row](a-long-tag-for-each-row.md) (`ScanMessageSizeTest`)
- [A query that waited for credit, and then waited again](a-query-that-waited-twice.md) (`PatienceTest`)
- [Every cluster had the row limit of the least node](a-row-limit-for-the-least-node.md) (`HugeRowTest`)
- [A row was too wide to read back](a-row-too-wide-to-read-back.md) (`WideRowTest`, `HugeRowTest`)
- [Drivers' batches starved each other](batches-that-starved-each-other.md) (`CrowdedBatchesTest`)
- [Charged texts refused a query that ran](charged-texts-refuse-a-query-that-ran.md) (`RefusedTextsTest`, `LongTextGroupsTest`)
- [The texts that groups kept killed nodes](chosen-texts-killed-nodes.md) (`KeptTextsTest`)
- [Decoded texts stayed charged for a whole turn](decoded-texts-charged-for-a-whole-turn.md) (`OverlappingTextsTest`)
- [The defaults of a load kill the gateway](defaults-of-a-load-kill-the-gateway.md) (`MemoryCapTest`, `LimitProductsTest`)
- [Groups that fit in memory only sometimes](groups-that-fit-only-sometimes.md) (`ManyGroupsTest`)
- [Half-sent TLS records were charged to nobody](half-sent-tls-records.md) (`TlsRecordsTest`, `IdleTlsTest`)
- [Inserts with UNIQUE leaked a gateway's memory](inserts-with-unique-leaked-memory.md) (`HiddenHangUpTest`)
- [One tenant killed a gateway with memory that nobody paid for](kept-memory-that-nobody-paid-for.md) (`TenantMemoryTest`, `PostgresServerTest`)
- [Last values were gathered for a whole memtable](last-values-of-a-whole-memtable.md) (`LastValuesTest`)
- [Dear plans got another tenant's dashboards refused](dear-plans-starved-another-tenant.md) (`DearPlansTest`)
- [A modest tenant waited for fifty others](a-modest-tenant-waited-for-fifty-others.md) (`DearPlansTest`, `FairQueueTest`)
- [Many tenants stalled a writer](many-tenants-stalled-a-writer.md) (`FairQueueTest`)
- [A tenant's writes starved its queries](a-tenants-writes-starved-its-queries.md) (`DearPlansTest`)
- [Last values outgrew their cache](last-values-outgrew-their-cache.md) (`KeptTextsTest`)
- [Listings of procedures killed one leader after another](listings-of-procedures-killed-leaders.md) (`TenantMemoryTest`, `CatalogSizeTest`)
- [Many cancels stall the gateway](many-cancels-stall-the-gateway.md) (`MemoryCapTest`, `LimitProductsTest`)
- [Many collectors at once killed a gateway](many-collectors-killed-a-gateway.md) (`TenantMemoryTest`)
- [One tenant held what the others needed](one-tenant-held-what-others-needed.md) (`CatalogSizeTest`, `PlacesTest`)
- [One write killed every storage node](one-write-killed-every-storage-node.md) (`LargeWriteTest`, `HugeRowTest`)
- [Prepared statements stopped all writes](prepared-statements-stopped-all-writes.md) (`LastingMemoryTest`, `TenantMemoryTest`)
- [Refilled prepared statements and silent COPYs stopped all writes](refills-and-silent-copies-stopped-all-writes.md) (`LastingMemoryTest`, `TenantMemoryTest`)
- [Scans that waited for ever](scans-that-waited-for-ever.md) (`CrowdedTotalsTest`)
- [Slow scans starved small queries](slow-scans-starved-small-queries.md) (`CrowdedNodeTest`)
- [Stopped scans went ahead of every tenant](stopped-scans-went-first.md) (`FairQueueTest`)
- [Unfinished heads shut out valid requests](unfinished-heads-shut-out-valid-ones.md) (`TenantMemoryTest`)
- [Unread files of the console killed a gateway](unread-console-files-killed-a-gateway.md) (`TenantMemoryTest`)
- [Replies that nobody read killed disk nodes](unread-replies-killed-disk-nodes.md) (`UnsentRepliesTest`, `WorkLimitTest`)
- [A starved owner's answers never counted](a-starved-owners-answers-never-counted.md) (`RestlessHostsTest`)
- [A tenant stayed paced for good](a-tenant-stayed-paced-for-good.md) (`LoadMixTest`)
- [A flush of a wide, sparse table stopped other tenants' writes](flush-of-a-sparse-table.md) (`SparseTableTest`)
- [Gateways evicted each other's pages of the catalog](gateways-evicted-each-others-catalog-pages.md) (`CatalogSizeTest`)
- [The index of a kept log killed all disk nodes](index-of-a-kept-log.md) (`LongLogTest`, `LogFaultsTest`)
- [A large node's tail killed each smaller heir](long-tail-on-smaller-heirs.md) (`LongTailTest`, `LessMemoryTest`, `LongTailCopiesTest`)
- [New series under a dashboard killed the owner and its heirs](new-series-under-a-dashboard.md) (`NewSeriesTest`)
- [A large quota of series killed its gateway](quota-of-series-killed-its-gateway.md) (`ActiveSeriesTest`)
- [After UNDROP, the quota of series refused the table's own](undrop-used-up-the-quota-of-series.md) (`QuotasTest`)
- [What raising every size on the smallest heaps showed](what-the-smallest-heaps-showed.md) (`SmallestHeapsTest`)
- [Wide queries were refused for good on a half-idle cluster](wide-queries-gave-way-for-nothing.md) (`LoadMixTest`)

## Upgrades

- [Images failed in a path with a space](images-failed-in-a-path-with-a-space.md) (`WarmStartTest`, `TraineeTest`)
- [Images were not used after an upgrade](images-were-not-used-after-an-upgrade.md) (`UpgradedHostTest`)
- [A repeated cancellation of a hand-over ran again](a-repeated-cancellation-ran-again.md) (`OperationKeysTest`)
- [A repeated restore of all ran again](a-repeated-restore-of-all-ran-again.md) (`RepeatedRestoreTest`)
- [An operation's idempotency key changed with the release](a-key-changed-with-the-release.md) (`OperationKeysTest`)
- [A backup was shared before version 4](a-backup-was-shared-before-version-4.md) (`CopiedBackupTest`, `RebootedCoordinatorsTest`)
- [A lost region barred an upgrade](a-lost-region-barred-an-upgrade.md) (`ClusterFolderTest`)
- [A restore barred the way back to 0.2.0](a-restore-barred-the-way-back.md) (`BackupsTest`)
- [A restore ignored cluster version 5](a-restore-ignored-the-cluster-version.md) (`WholeBackupTest`)
- [A resumed roll skipped the version check](a-resumed-roll-skipped-the-version-check.md) (`ClusterFolderTest`)
- [A view showed partial totals after a node of 0.5.0 had been away](a-silent-node-counted-as-upgraded.md) (`ExpiryBoundariesTest`)
- [A view that the release before could not read](a-view-that-the-release-before-could-not-read.md) (`StoredViewsTest`)
- [A backup that began again never ended under a leader of 0.3.0](an-alias-looked-like-an-undrop.md) (`BackupsUnderChangeTest`)
- [An old command left a node on its release](an-old-command-left-a-node-on-its-release.md) (`UpgradedHostTest`)
- [An owner of an earlier release deleted rows that a backup needed](an-old-owner-deleted-a-backups-rows.md) (`ExpiryBoundariesTest`)
- [An upgraded host restarted the old release](an-upgraded-host-restarted-the-old-release.md) (`UpgradedHostTest`)
- [A new cluster served at version 2](new-cluster-served-at-version-2.md) (`UpgradeTest`)
- [One process could not finish an upgrade](one-process-could-not-finish-an-upgrade.md) (`ArchiveTest`, `StoredVersionTest`)
- [A view's regained periods had partial totals during an upgrade](regained-periods-were-partial-during-an-upgrade.md) (`ExpiryBoundariesTest`)

## Tokens and credentials

- [A dropped token went on reading](a-dropped-token-went-on-reading.md) (`DroppedTokenTest`)
- [A renewal did not extend the credentials](a-renewal-did-not-extend-the-credentials.md) (`CredentialsCommandTest`)
- [A renewed monitor was refused](a-renewed-monitor-was-refused.md) (`CredentialsCommandTest`)
- [A table named in three parts had no rights](a-table-named-in-three-parts-had-no-rights.md) (`AccessTest`, `CatalogQueriesTest`)
- [A dropped token kept its locks](dropped-token-kept-its-locks.md) (`LockLeaseTest`)
- [Rights to what did not exist](rights-to-what-did-not-exist.md) (`CatalogQueriesTest`, `AccessTest`)
- [A token's drop succeeded behind a rejecting firewall](token-drop-behind-rejecting-firewall.md) (`DroppedTokenTest`)
- [A time-out told a tenant of another's database](a-time-out-told-of-another-tenants-database.md) (`RunningQueriesTest`)

## Commands and the console

- [A flush of 5,000 tables answered 503](a-flush-of-many-tables-failed.md) (`FlushEndpointsTest`)
- [A running node's log was never rotated](logs-were-never-rotated.md) (`SecureHostTest`, `NodeLogTest`)
- [The root of a new disk did not count as empty](a-new-disk-was-not-empty.md) (`NodeFolderTest`, `CredentialsCommandTest`)
- [A browser repeated an INSERT](a-browser-repeated-an-insert.md) (`ConsoleEditorTest`)
- [A change that begins like a query](a-change-that-begins-like-a-query.md) (`RetryTest`, `ConsoleEditorTest`)
- [A dead process shown as a dead host](a-dead-process-shown-as-a-dead-host.md) (`ConsolePartialViewsTest`)
- [A full disk passed for a whole result](a-full-disk-passed-for-a-whole-result.md) (`SqlCommandTest`)
- [A host could not start on a full disk](a-host-could-not-start-on-a-full-disk.md) (`FullDiskStartTest`)
- [A launcher ran a build that was gone](a-launcher-ran-a-build-that-was-gone.md) (`LauncherTest`)
- [A symbolic link hid running nodes from the commands](a-link-hid-running-nodes.md) (`ClusterFolderTest`)
- [A lost region kept its cluster down](a-lost-region-kept-its-cluster-down.md) (`ClusterFolderTest`, `FullDiskStartTest`)
- [A missing log stopped restarts](a-missing-log-stopped-restarts.md) (`StoppedNodeTest`)
- [A moved leader was hidden from the commands](a-moved-leader-was-hidden-from-commands.md) (`ClusterFolderTest`)
- [A node ran off the record](a-node-ran-off-the-record.md) (`ClusterFolderTest`)
- [`cluster restart` failed on a full disk](a-restart-needed-a-free-byte.md) (`FullDiskStartTest`)
- [`cluster restart` returned before a coordinator served its peers](a-restart-returned-before-raft-served.md) (`ClusterFolderTest`)
- [A result under another statement](a-result-under-another-statement.md) (`ConsoleEditorTest`)
- [A roll dropped the service's environment](a-roll-dropped-the-services-environment.md) (`UpgradedHostTest`)
- [A roll waited for an arbiter without a vote](a-roll-waited-for-an-arbiter-without-a-vote.md) (`ArbiterTest`)
- [`tallow sql` replaced bytes that are not UTF-8](a-script-had-its-bytes-replaced.md) (`SqlCommandTest`)
- [`tallow sql` ran a statement that stood in a comment](a-script-ran-a-statement-in-a-comment.md) (`StatementsTest`, `SqlCommandTest`)
- [A silent gateway halved the rates](a-silent-gateway-halved-the-rates.md) (`ConsolePartialViewsTest`)
- [A reply that fell silent hung the commands](a-silent-reply-hung-the-commands.md) (`RetryTest`)
- [A suspended roll held up the supervisor](a-suspended-roll-held-up-the-supervisor.md) (`UpgradedHostTest`)
- [An interrupted roll left a node drained](an-interrupted-roll-left-a-node-drained.md) (`ClusterFolderTest`)
- [An interrupted roll left a node stopped](an-interrupted-roll-left-a-node-stopped.md) (`ClusterFolderTest`)
- [An unwatched outage looked short](an-unwatched-outage-looked-short.md) (`OutageReportTest`, `ConsolePartialViewsTest`)
- [Empty for unknown in the console](empty-for-unknown-in-the-console.md) (`ConsolePartialViewsTest`)
- [Large and slow statements froze the console](large-and-slow-statements-froze-the-console.md) (`ConsoleEditorTest`)
- [`replace` failed on a mount point](replace-failed-on-a-mount-point.md) (`ClusterFolderTest`)
- [`replace` trusted a stored option](replace-trusted-a-stored-option.md) (`ClusterFolderTest`)
- [The shell carried on after a refused BEGIN](shell-carried-on-after-refused-begin.md) (`SqlShellTest`)
- [The chart misjudged outages](the-chart-misjudged-outages.md) (`ConsoleChartTest`)
- [`tallow sql` and `export` rounded numerics](the-commands-rounded-numerics.md) (`SqlCommandTest`, `ImportExportTest`)
- [The console rounded numerics](the-console-rounded-numerics.md) (`ConsoleEditorTest`)
- [The console shows untrue things](the-console-shows-untrue-things.md) (`ConsoleChartTest`, `ConsolePartialViewsTest`)
- [The last step missed a starting server](the-last-step-missed-a-starting-server.md) (`ArchiveTest`)
- [The shell ignored AUTOCOMMIT](the-shell-ignored-autocommit.md) (`SqlShellTest`)
- [The shell ran on after SET autocommit = off](the-shell-ran-on-after-set-autocommit.md) (`SqlShellTest`)
- [`cluster up` did not say that its nodes ran](up-did-not-say-that-nodes-ran.md) (`FullDiskStartTest`)
- [A host kept a coordinator that had moved](a-host-kept-a-coordinator-that-had-moved.md) (`HostLabelTest`)
- [An emptied coordinator asked old addresses for its era](an-emptied-coordinator-asked-old-addresses.md) (`MovedCoordinatorsTest`)
- [Outgoing connections took the ports that Tallow had picked](outgoing-connections-took-picked-ports.md) (`PortsTest`)

## Alerts

- [A longer window refuted a total](a-longer-window-refuted-a-total.md) (`StretchedTotalsTest`)
- [A late run let a spike pass `FOR`](a-late-run-let-a-spike-pass-for.md) (`LateRunsTest`)
- [A burst of alarms jammed a narrow link](a-burst-jammed-a-narrow-link.md) (`AlertLimitsTest`)
- [A restart after a swap resolved an alarm](a-restart-after-a-swap-resolved-an-alarm.md) (`HeldAlarmsTest`)
- [A slow run left the history open](a-slow-run-left-the-history-open.md) (`LateRunsTest`)
- [A storm's alarms never ended](a-storms-alarms-never-ended.md) (`AlertLimitsTest`)
- [A write token raised and resolved alarms](a-write-token-raised-alarms.md) (`AlertHistoryTest`)
- [Alarms lost their keys, rows and columns](alarms-lost-their-keys-rows-and-columns.md) (`AlertsTest`, `AlertLimitsTest`)
- [Alerts stopped with their four gateways](alerts-stopped-with-their-four-gateways.md) (`AlertLimitsTest`)
- [An alert killed every gateway](an-alert-killed-every-gateway.md) (`AlertLimitsTest`)
- [An alert's run stalled its gateways](an-alerts-run-stalled-its-gateways.md) (`AlertLimitsTest`)
- [An attach raised an alarm for every alert](an-attach-raised-an-alarm-for-every-alert.md) (`AttachedAlertsTest`)
- [FOR defeated Alertmanager's group_wait](for-defeated-group-wait.md) (`AlertLimitsTest`)
- [Half an emoji broke the list of alarms](half-an-emoji-broke-the-list-of-alarms.md) (`AlertsTest`)
- [Orderly stops held an alert back](orderly-stops-held-an-alert-back.md) (`AlertLimitsTest`)
- [Restarts made firing alarms pending](restarts-made-firing-alarms-pending.md) (`AlertHistoryTest`, `HeldAlarmsTest`)
- [The Alerts page looked all clear](the-alerts-page-looked-all-clear.md) (`ConsoleTest`, `AlertsTest`)
- [The history lacked a state](the-history-lacked-a-state.md) (`AlertHistoryTest`)
- [The manual's alerts watched nothing](the-manuals-alerts-watched-nothing.md) (`DocumentedSqlTest`, `SwapRecipeTest`, `AlertsTest`)
- [True alarms resolved](true-alarms-resolved.md) (`HeldAlarmsTest`, `WithheldRowsTest`)
- [Two spikes fired an alert after a failed run](two-spikes-fired-an-alert-after-a-failed-run.md) (`HeldAlarmsTest`)

## InfluxQL

- [A drop took unrelated databases](a-drop-took-unrelated-databases.md) (`AgainstInfluxDbTest`)
- [Options of InfluxDB's clients were refused or misread](influxdb-clients-options-were-refused.md) (`AgainstInfluxDbTest`, `ClientsTest`, `OwnAnswersTest`)
- [InfluxQL differed from InfluxDB where the random comparison never went](influxql-differed-where-the-generator-never-went.md) (`AgainstInfluxDbTest`, `OwnAnswersTest`)
- [InfluxQL's DROP DATABASE kept the database's other policies](influxql-drop-database-kept-its-policies.md) (`AgainstInfluxDbTest`)
- [One InfluxQL request could kill or freeze its gateway](influxql-planning-had-no-limits.md) (`InfluxQlGuardsTest`)

## Tests and reviews

- [A test failed when Netty sampled its buffer](a-buffer-that-netty-sampled.md) (`LinkTest`)
- [A closed connection was moved](a-closed-connection-was-moved.md)
- [A test that counted turns measured speed](a-count-of-turns-that-measured-speed.md)
- [A run on many hosts passed whatever it took](the-run-on-many-hosts-passed-whatever-it-took.md) (`FleetReportTest`)
- [Stand-ins and open files](stand-ins-and-open-files.md)
- [The benchmark reported a calm that never came](the-benchmark-reported-a-calm-that-never-came.md) (`TimelineTest`)
- [The paused node was no heir](the-paused-node-was-no-heir.md)
- [The soak filled its catalog](the-soak-fills-its-catalog.md) (`CatalogSizeTest`)
- [What a fresh reading found](what-a-fresh-reading-found.md) (`WrongClockTest`)
- [What a hostile tenant found](what-a-hostile-tenant-found.md)
- [What a second reading found](what-a-second-reading-found.md) (`OldDiskGuardTest`, `LogFaultsTest`)
- [What the checker found](what-the-checker-found.md) (`PromisesTest`)
