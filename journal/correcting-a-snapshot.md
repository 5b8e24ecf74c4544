# Correcting a snapshot

**Problem.** A correction reads its subqueries first, and its rows are fixed later. A row that is written in between is judged by older rows.
Reading twice closed that gap only where both readings agree. Beside a collector they never do, and each exception that let a statement end also lost a write.

| Option | Verdict |
|---|---|
| Compare the assigned values too | Safe, but a statement on the latest rows or on growing sums never ends |
| Hold the table's writes while the statement reads | A slow subquery would fail the collectors |
| Owners note which rows are written meanwhile, and spare them | The reading may have seen such a write. A series' new latest row would be chosen and spared, and no row marked. |
| Read inside the procedure, after its flush | It needs a new protocol with the leader, and a slow subquery would hold up schema changes |
| **Read and correct a snapshot, and store later writes again behind the result** | Chosen. Only this was built. |

Later values go into a run of their own, which takes effect at once. It repeats what the region already has, so a rollback need not undo it, and no stored format changes.

**The second reading stays,** without its exceptions. A correction of a snapshot cannot come before another correction that has read its rows, so a stream of plain increments would starve it.
The second reading runs while it has the table's turn. The two take turns. A statement can still time out if it meets both at once: corrections of its own rows, and a subquery whose answer keeps changing.

**A snapshot that has half a correction** is taken again. With owners up to 50 ms apart and a correction every 40 ms, every try could meet one, and the statement failed after 3.5 s with "no coordinator answered in time".
That showed in two of four simulated seeds with such delays. After four different corrections the attempt now goes on without a snapshot, as it does when an owner answers too late. Its second reading has the table's turn, and so meets none.
That leaves one failure in twelve such seeds. There the first reading's scans keep meeting regions at different corrections too (`FarOwnerTest`). Ending that needs the table's turn before the first reading, which was not built.

**Owners of 0.5.0** take no snapshot. With them a statement whose readings never agree times out, and changes nothing. So does one on a busy table that reads for over 0.5 s, if the leader is of 0.5.0 too and will not wait for the check.
We see no safe way to end it: such an owner cannot tell that a row was written again with the same values, and such a leader allows no reading after the staging.

**Cost.** One or two round trips to every owner, and one to the leader. A statement that reads its own table flushes all its regions, so that others of its kind hear of it. Most statements now read once, where they read two or three times.

**What we first got wrong,** as a model-run outside test found within the hour. Each has a test in `CorrectedSnapshotsTest`.

| Mistake | How it showed | Fix |
|---|---|---|
| Only the corrected table had a snapshot | A `DELETE` saw a later write to another table but not the earlier one to its own, and removed a row that never matched | One snapshot holds all named tables |
| A later correction conflicted only by its fields | An `UPDATE` of all rows missed one that an upsert added before it | Added rows conflict with any correction that reaches them |
| A later rule conflicted by its times alone | Deletes that matched nothing starved an `UPDATE` of the latest rows | Its tag filters count, and so does whether it changed a row |
| An `INSERT` that left out the mark of a NULL did not count as relying on its row | The row was deleted before it, and the NULL read as the default | Such a row conflicts with a `DELETE` of a snapshot. A race of milliseconds with any `DELETE` is still open, since the batch does not tell its owner what it relied on. |
