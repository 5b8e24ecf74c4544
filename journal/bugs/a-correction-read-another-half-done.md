# A correction read another half done

**Found by** a model-run outside check of clients' histories.

**How it showed.** While an `UPDATE` of keys took effect, a `DELETE` of orphans removed 51 of 200 rows whose partners always existed. An `UPDATE ... RETURNING` missed its row.

**Cause.** Regions settle one by one, so a moved row was in neither.

**Fix.** A correction's scans agree on the latest correction that they show (`ReadPoints`). Waiting for every stage was ruled out, since a long `UPDATE` would fail others, and a stream of short ones would starve them.

**Cost.** One more round trip for a table's first scan of several regions.

**What remains.** An owner forgets in a failover what it has settled, since 0.5.0 refuses a manifest with a new section. The scan is then not warned if all regions that had settled have failed over, and another still has not settled.
Without a snapshot, a read of several pages starts again only for a correction that moves rows. It can see the values of any other in some rows and not in others.

**Test.** `HalfSettledTest`.
