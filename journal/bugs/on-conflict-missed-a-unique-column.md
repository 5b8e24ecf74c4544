# ON CONFLICT missed a unique column

**Found** by a model-run outside test of the procedures. A lagging gateway gave a final `42P16` for a column that had just become unique. The fix showed that describing such an upsert failed at every gateway.

**Cause.** The parser takes some upserts for plain writes. Only running a statement corrected that for a table with a unique index, and only by the gateway's first view of the table.

**Fix.** Describing corrects it too. A plain write that comes upon a unique index gets a 503 without effect, and its repeat runs as an upsert.

**Test.** `NewUniqueColumnTest` and `PreparedBatchTest.anUpsertOnAUniqueColumnCanBeDescribed`.
