# An import needed the coordinators

**Found** by a tester, before the release. While the coordinator was away, an import into an existing table failed after 70 s, though plain writes went on. 0.6.0 imported the file.

**Cause.** [The check of closed times](an-import-stopped-at-a-closed-time.md) read its limits from `system.tables`. That is a listing, so the leader must confirm it.

**Fix.** The limits are now in `system.time_limits`. A change of `max_future` or of a view gives the table a new version, so for one named table a region confirms the answer, as it does for `SHOW CREATE TABLE`.
No region can confirm `auto_create`, so the import again reads that only when it must add a column, which needs the leader anyway.

**The same mistake elsewhere.** An import of line protocol asked by `SHOW TABLES` whether its database exists, and so took 67 s, in 0.6.0 too. After a 503 it now asks by an empty write.

| Not chosen | Why |
|---|---|
| Go on unchecked after a 503 | The import could again stop with a part of its file stored |
| Answer from the gateway's catalog, unconfirmed | By an old `max_future`, `--skip-bad-rows` would leave out good rows |
| Let a region confirm `system.tables` | `auto_create` could be stale. A gateway of 0.6.0 would still wait for the leader, whereas it refuses an unknown table at once. |

**Tests.** `ImportWithoutCoordinatorsTest`, and `LaggingGatewayTest.timeLimitsAreThoseOfTheLatestChange`.
