# A large DO NOTHING counted too few rows

**Found by** a model-run outside test of recent fixes.

**How it showed.** An `INSERT ... SELECT ... ON CONFLICT DO NOTHING` added 124,400 rows and reported 4,394, when a collector wrote keys of its last piece.

**Cause.** A conflict in the last piece began the whole statement again, which forgot the earlier pieces.

**Fix.** `Backfill` stores and repeats its last piece as it does the others. That came with [the fix of keyed repeats](a-correction-ran-twice-under-its-key.md).

**Test.** `RepeatedCorrectionTest.aLoadInPiecesCountsThemAllThoughItsLastMeetsAWrite`.
