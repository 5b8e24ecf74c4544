# Pages that disagreed

A model-run reading of 0.6.0's manual listed places where two pages disagreed. This is what became of those in the guides and the reference, apart from the pages on the archive, alerts, imports and rollups.
The check was by reading, and nothing was run for it. Where a class is named, the code was read. The other rows go by the safety rules, the changelog or a bug's entry.

## Mended

| Subject | What holds | Page |
|---|---|---|
| Copies | `3/4` falls back to two syncs by the hosts that have disk nodes, and not by those that are usable (`LogQuorums`, `CatchingUp`) | configuration |
| Expired rows are never shown | By the cluster's time, which on a lone host can lag | expiry |
| One wrong clock; clocks may show any time | A lone host believes a minute at once, and an hour after a day (`LoneClock`). Expiry is the exception. | guarantees |
| The limits of 30 s and 60 s | The promises now lead to their exceptions. Adding hundreds of small hosts to those [was undone](promises-that-gained-exceptions.md). | guarantees |
| The good lines of a 400 are durable | An ambiguous string also costs the lines in doubt, though no longer all later ones | http |
| A block's corrections | The 100,000 values are what a user meets. The 500,000 are the coordinators' backstop (`NetRows`). | limits |
| Awaited locks | 50,000 in a database (`LockWaiters`) | limits |
| Who waits for a `DELETE` | The narrow rule is for one with a condition | corrections |
| A plain `INSERT` and locks | It waits only with `SERIAL` or `UNIQUE` | locks |
| A slow reader with locks | It was [closed after 96 s](bugs/a-full-window-hid-a-lost-client.md) | locks |
| The cheap upserts, and writes without a leader | A NULL that clears a stored value takes a correction (S23) | sql, migrations |
| Functions and types | `json_build_object` and `uuid` exist (`Json`, `ValueType`) | functions |
| Microseconds | They are a difference from PostgreSQL | sql |
| Conditions under time-weighted aggregates | "Anything goes" overlooked the table of refusals | queries |
| All maintenance works under load | Accepting a loss does not | maintenance |
| Nothing waits for a backup | Deletions do, so a purge can free its room later (`Pins`) | backups, operations |
| A restore makes everything or nothing | That is said of backups, and not of an attach | backups |
| `ArchiveBehind` | It fires after a further minute (`deploy/alerts.yml`) | operations |
| Pacing protects other tenants | They still slow down, mostly before it begins | overload |
| Cells | A region can leave its cell | glossary |
| Dashboards need only a new URL | If they keep to the supported InfluxQL | from-influxdb, grafana |

## Gone with 0.7.0's fixes

- A failed commit under a key could undo later writes.
- `UNDROP` missed a transaction's `DELETE` in a table without a time.
- A write into a raised TTL waited for an attach's fetch.
- Clocks needed equal rates, and chrony a setting.
- `UNION` merged the times of one microsecond, and `DISTINCT` did not.

## Left

| Subject | Why |
|---|---|
| A cut string can take in lines | The guarantees are right. The stronger sentence is in an earlier release's changelog. |
| No write lands after its 503 | The one exception needs `accept-loss` and an earlier release's write, and the page on upgrades has it |
| An answer within 4 s; recovery within 30 and 60 s | The promises stand. Only code can close the gaps, which are known issues. |
| A materialized view compares times exactly | The reference says so. Whether a table's query over PostgreSQL's protocol can get another answer through its view was not checked. |
| Whether a restored cluster needs a new folder | The page on backups speaks only of backups |

## The manual's length

The same pages had grown by 2,326 words since 0.6.0. Few of those were warnings whose cause is fixed, since each fix had deleted its own. Most state rules and limits that hold: time-weighted aggregates, as-of joins, microseconds and InfluxQL's differences.
So the cuts were of sentences said twice, earlier releases' figures, and details of mechanisms. They did not undo the growth, and the rules were kept.

One set of figures had no other home. In a table of 10 million rows, deleting a series took 0.06 s, deleting by a rare value 0.4 s, and updating every row 5.9 s. Those were single runs of `tallow bench features --only corrections`, with a one-process server on twelve cores of a busy machine.
