# A later WITH query was taken for a table

**Found by** a model-run outside test of the clients.

**How it showed.** `WITH RECURSIVE q AS (SELECT count(*) FROM c), c AS (SELECT 1) ...` counted the stored table `c`. PostgreSQL reads the later query.

**Cause.** The queries of a `WITH` are bound in their order, with or without `RECURSIVE`.

**Fix.** The parser notes such a name, and the statement is refused as not supported. Putting the queries in order gives PostgreSQL's answer. A view that an earlier release stored keeps its table.

**Test.** `ExactMeaningTest.aLaterQueryOfWithRecursiveIsNotTakenForATable`.
