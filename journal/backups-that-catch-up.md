# A backup catches up with the catalog

**Problem.** A backup copied the table ids from before its start. `UNDROP` and "build a new table, rename it into place" both give a new id, so the backup
succeeded without such tables, and `--keep` deleted the last one that had them.

| Option | Why not |
|---|---|
| Lock the tables, as `pg_dump` does | A `DROP` that would free a full disk would wait hours for a slow bucket |
| Take the catalog of the start | A purged table cannot be copied any more, and a parked one has no owner to copy it |
| Fail if anything was replaced | One tenant's migration would fail every backup of the whole cluster |
| Copy until nothing differs | It never ends beside a tenant that keeps making and dropping tables |
| **Copy until nothing differs, with limits that spare whatever was there at the start** | Chosen |

These were weighed, not measured. What has been copied is noted in the folder, in file names, since a list in the checkpoint would put the square of the
number of tables through Raft. The price is one listing for each catch-up.

**What the random test found.** `BackupsUnderChangeTest` runs migrations that end where they began, among splits and crashes, and restores the backup.

- The first version copied a table again only when it had lost rows or a column. Seed 45 copied a new table while it was empty, which was then filled and
  renamed into place. A rename now counts, and for a new table so does any change of an older one.
- A limit of 4 copies of one table was reached by seed 365, with three migrations of it during one backup, and a column came back empty. It is now 16, and 600 seeds pass.
  A table that changes more often than that can still lose a column that is replaced afterwards.

Rows that move between two existing tables are not followed. That would need every table of a database copied again after any drop in it.

## Slow links

Each 30 s time-out began another copy beside the running ones. A repeated request now joins the running copy, and each call is repeated by itself, so that
the calls beside it keep their replies. The two were measured only together: 147 MB in two regions, to MinIO through a link of 1.5 MB/s, which needs 98 s, on a busy machine.

| | Time | Sent | Most uploads of one object |
|---|---|---|---|
| 0.2.0 | Unfinished when stopped at 330 s | 493 MB | 23 |
| Joined | 101 s, and 99 s for the restore | 147 MB | 1 |

## Outages and claims

Waiting for ever would also wait on a mistyped address. So only the first step, which has written nothing, and the tidying, which cannot be cancelled, give up, after two minutes.

A rollback cannot be relied on to empty a folder: the store may be away, and an upload may land after it. So the folder names its cluster, in a file that is written only if absent and
never deleted, and that cluster may take over a folder without a complete backup. Some servers ignore the condition, so a claimant also marks the folder, lists it, and withdraws if it sees another's mark.
