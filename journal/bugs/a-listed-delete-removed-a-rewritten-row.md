# A listed DELETE removed a rewritten row

**Found by** a model-run outside test of the connectors.

**How it showed.** `DELETE ... WHERE NOT EXISTS` removed an orphan that was written anew after its partner was added.

**Cause.** Both lists were read before the staging, and the owner compares only the fields that the statement names.

**Fix.** Lists get a last check too. Comparing all fields was ruled out: it misses a write of the same values, and a wide table would pass the limit of a list.

**Test.** `SecondReadingTest.aListedRowThatIsWrittenAfterItsFarmIsKept`.
