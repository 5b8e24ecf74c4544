# A correction read another half done

**Found by** a model-run outside check of clients' histories.

**How it showed.** While an `UPDATE` of keys took effect, a `DELETE` of orphans removed 51 of 200 rows whose partners always existed. An `UPDATE ... RETURNING` missed its row.

**Cause.** Regions settle one by one, so a moved row was in neither.

**Fix.** A correction's scans agree on the latest correction that they show (`ReadPoints`). Waiting for every stage was ruled out, since a long `UPDATE` would fail others, and a stream of short ones would starve them.

**Cost.** One more round trip for a table's first scan of several regions.

**What it missed:** [two look-ups](two-lookups-missed-a-moving-row.md), [later scans and pages](a-delete-read-two-states-of-a-table.md), and [failovers](a-crash-hid-a-half-done-update.md).

**Test.** `HalfSettledTest`.
