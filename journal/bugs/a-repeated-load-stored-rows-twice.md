# A repeated load stored rows twice

Found by a model-run test of the import's fixes, before any release had `/sql/load`.

A repeat of one request left two rows in a table whose key was serial, a random UUID or `now()`. The numbers identify rows only in a table without a key, and other tables ignored them.

`NewRows` now refuses numbered rows for any table with a key. Refusing only generated defaults would miss `VALUES (now(), 7)`.

Test: `DeclaredTablesTest.aTableWithAKeyRefusesNumberedRows`.
