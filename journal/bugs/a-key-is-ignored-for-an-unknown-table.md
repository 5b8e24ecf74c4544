# A key is ignored for an unknown table

**Found by** reading, after an import beside a restart once stored 200,686 of 200,000 rows. That run was not repeated, so the link is a guess.

**Symptom.** With `Tallow-Literals: unkeyed`, which `tallow sql` and the console send, a repeated `INSERT` added its rows twice to a table without a key.

**Cause.** `LiteralRows` called a list of literals repeatable if its gateway did not yet know the table.

**Fix.** An unknown table counts as one that needs the key.

**Test.** `LaggingGatewayTest.literalsKeepTheirKeyForATableThatIsNotYetKnown`.
