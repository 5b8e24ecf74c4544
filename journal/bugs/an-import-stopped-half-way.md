# An import stopped half-way

**Found by** a model-run outside test of the connectors.

| Showed | Cause | Fix |
|---|---|---|
| A bad numeric stopped an import after thousands of rows | Only the server checked declarations | `TableColumn`, `AdmittedRows` and `ConstraintCheck` check types, `NOT NULL`, the TTL and `UNIQUE` first |
| An import into a table without a key stopped after 330 MB, or at a gateway's restart | Each statement took one of a database's 10,000 idempotency keys, and a key cannot tell what a dead gateway had stored | The import numbers its rows, and `/sql/load` makes those numbers the rows' hidden key. A repeat overwrites them. |
| Once, 200,686 of 200,000 rows were stored | From reading: under `Tallow-Literals: unkeyed`, a gateway that does not know the table yet runs a repeat without its key | The same. The import no longer sends that header. |
| The export of a table without a key ran out of memory | It was read in one reply | `JsonToCsv` converts the reply as it arrives |

**Rejected.** Larger statements would only have moved the limit. A header on `/sql` would be ignored by an earlier gateway, which would then store a repeat twice.

**Test.** `DeclaredTablesTest` and `WideExportTest.aTableWithoutAKeyIsExportedOnASmallHeap`.

**Cost.** An import into a table without a key needs a gateway of 0.5.1. A file with rows past the TTL needs `--skip-bad-rows`. Each `UNIQUE` costs two more passes over the file, and a query for every 500 rows.
