# A letter as the escape of ILIKE, and the average of negative zeros

**Found by** a model-run outside test of SQL. `'1' ILIKE 'x1' ESCAPE 'X'` was true, and the average of `-0` was `-0`.

**Cause.** The pattern and the escape were folded to lower case before escapes were looked for. The average divided a sum, which keeps `-0`; PostgreSQL's starts from 0.

**Fix.** A pattern with a letter as its escape is first rewritten to use backslashes, by `regexp_replace`, so storage nodes need no new operation.
An average adds its sum to 0, also where a join splits it in two.

**Test.** New lines of `edge-cases.sql`, which `AgainstPostgresTest` runs on both servers. It cost nothing.
