# An import's check missed equal intervals, and counted past 100%

**Found by** a model-run outside test of the tools.

| Symptom | Cause | Fix |
|---|---|---|
| With `1 day` and `24 hours` in a UNIQUE column, an import failed with a part of its file stored | The check compared their texts, and the server their lengths | `RowColumns` compares lengths |
| The check's progress reached 601% | All passes over the file added to one count | Each pass counts for itself, and names its constraint |

**Tests.** `DeclaredTablesTest` and `ProgressTest`.
