# The import's check of UNIQUE ignored the order of rows

Found by a model-run test of the import's fixes.

With `--merge`, a file was refused although a correction freed a value before another row took it. And a file passed, then stopped half-way, if a row took a value that only a later statement freed.

`ConstraintCheck` now replays a merged file that shares a value, and works out where statements end. A value that is freed too late is refused before any write, with the line to move.
A constraint of which the file lacks a column is still not checked.

Tests: `aCorrectionFreesAUniqueValueForLaterRows` and `aValueThatIsFreedTooLateStopsTheImportBeforeItWrites` in `DeclaredTablesTest`.
