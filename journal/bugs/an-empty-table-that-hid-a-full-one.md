# An empty table that hid a full one

**Found by** a model-run outside test of schema changes.

**How it showed.** A write made `"Turbines"`. At a gateway that had not yet heard, `CREATE TABLE IF NOT EXISTS Turbines` made an empty `turbines`, which queries then found first.
`ADD COLUMN IF NOT EXISTS` did the same to a column.

**Cause.** The gateway confirmed its catalog only when it knew that it had guessed. It did not count "nothing matches" as a guess, nor an exact match that had been renamed since.

**Fix.** Every schema change is bound against a confirmed catalog, so the list of guesses is gone.
An `INSERT` whose `ON CONFLICT` names a key first has a region confirm the table's version, since an added tag would not stop its write (`anOutdatedKeyInOnConflictIsRefused`).

**Test.** `LaggingGatewayTest.ifNotExistsHidesNothing` failed before the fix. So did `RaceTest` with the new `LagRace`, which `tallow check promises` runs too.

**Cost.** One more round to the coordinators for each schema change. Changes that arrive together share it. One more call to a region for each such `INSERT`, or batch of them.
