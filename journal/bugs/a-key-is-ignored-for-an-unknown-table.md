# A key is ignored for an unknown table

**Found by** reading, after an import beside a restart once stored 200,686 of 200,000 rows. That run was not repeated, so the link is a guess.

**Symptom.** With `Tallow-Literals: unkeyed`, which `tallow sql` and the console send, a repeated `INSERT` added its rows twice to a table without a key.

**Cause.** `LiteralRows` called a list of literals repeatable if its gateway did not yet know the table.

**Fix.** An unknown table counts as one that needs the key.

**Test.** `LaggingGatewayTest.literalsKeepTheirKeyForATableThatIsNotYetKnown`.

**A second way,** found by a model-run outside test of that fix. A lagging gateway dropped the key by an old table of that name, and then stored the rows in its keyless successor.
The table that the rows are really bound to now decides, and the statement starts again under its key. `andForOneThatWasMadeAgainWithoutAKey` shows it.
