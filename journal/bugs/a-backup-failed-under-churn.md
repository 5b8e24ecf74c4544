# A backup failed beside ordinary schema changes

**Found** by a model-run outside test of the [fix for moved rows](rows-moved-past-a-backup.md): beside `ADD COLUMN` and `DROP COLUMN`, a backup failed after 16 passes, where 0.3.0 succeeded.
That fix had also taken such changes out of `aBackupEndsThoughTablesNeverStopChanging`, which was wrong. The test is back as it was.

**Cause.** A backup needed one whole pass in which no table changed. At five changes a second there is none.

| Option | Why not |
|---|---|
| Ignore what is younger than the pass | A spare column that lives for a few seconds is older than the next pass, and so on for ever |
| After some passes, follow only what was there at the start | The catalog cannot tell a staging table from rows that go back and forth, so it would succeed without those |
| Hold all changes during the last pass | They would wait for every table, and for a suspended backup |
| **Fix the catalog of one moment, and copy each table before it changes** | Chosen |

**Fix.** `BackupCut` holds the tables of one moment. Each is copied after it, by the backup or by the change that is about to take something from it. Whatever the tables had at that moment is thus in the backup.
The cut is in the leader's memory, and a new leader makes another. An export names its cut, or it could join a copy whose flush came earlier.
The cut also takes over after 64 catch-ups, which replaces the rules on what to follow. So a backup now ends beside a table that is replaced faster than it is copied.

**Cost.** Under constant changes a backup makes up to 64 catch-ups and two more passes, which flush again and copy only new objects. In those a change waits for its table's copy, at most 10 s for each pass.
A storage node of 0.3.0 ignores the cut's name. The job's component for passes became one hash; neither was released.

**Left.** If in each of 16 passes a table changes and cannot be copied in 10 s, the backup fails and says so.
It could succeed only by holding such statements for as long as a copy takes. `aBackupSucceedsBesideATableThatIsReplacedFasterThanItIsCopied` is expected to fail.

**Tests.** `BackupsUnderChangeTest`: `aBackupEndsThoughTablesNeverStopChanging`, `rowsThatNeverStopMovingAreInTheBackup` and `aBackupEndsBesideATableThatIsReplacedFasterThanItIsCopied`.
The second replaces `aBackupFailsIfRowsNeverStopMoving`, which asked only for a failure.
The third fails on 0.3.0, and without the limit on catch-ups. Its backup ends with the failure named under **Left**.
