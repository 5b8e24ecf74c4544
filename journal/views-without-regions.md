# A view has no region to refuse a stale plan

**Problem.** A gateway plans from its own copy of the catalog, which may be behind. For a table that is safe, since a region refuses an old version (S5). A view has no
region, so a gateway could go on answering from a view that had been replaced or dropped.

| Option | Cost |
|---|---|
| Ask the coordinators at each use | Dashboards would go blind while they are away |
| Give each view an empty region | One more call in every query, and regions to place and fail over |
| **Raise the version of one table that the old view reads** | Chosen. A stale plan reads that table, and is refused there. |

The change runs as an alter of that table does: mark, commit, publish. The mark is additive, so writes go on unchecked. Every table that a statement names is confirmed, even one whose
scan is pruned away, so one witness is enough. Only a view that reads no table at all asks the coordinators.

**Dependencies.** PostgreSQL stores a view's bound tree. Storing ours would make the binder's classes a stored format. So a view keeps its text, and for each source the ids and names
that its columns had. It is bound afresh against those, and so follows renames and never sees a later column. The price is that its text shows the old names.

**Loads.** `INSERT ... SELECT` and COPY cannot be undone, and may be larger than memory. Holding everything would refuse large files, and storing at once would leave half of
every small bad file behind. They hold 16 MiB, then store in pieces, and an error says how many rows are in. A query that reads its own target is held whole: pages show
later writes, so it could otherwise feed on its own rows for ever.

**Tables without a time column** are ordinary tables whose time column has no name and is always 0. The engine, the log and backups needed no change.
