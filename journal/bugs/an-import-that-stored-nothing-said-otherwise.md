# An import that stored nothing said that it had stored the rest

**Found by** a model-run outside test of the clients.

**Showed.** `tallow import --precision sec` ended with "has stored all the others", and the table was empty.

**Cause.** Every 400 was taken for a list of bad lines.

**Fix.** A 400 that does not say that the rest is stored ends the import with its own message.

**Test.** `ImportExportTest.aRefusedRequestDoesNotPassForStored`.

**Cost.** None.
