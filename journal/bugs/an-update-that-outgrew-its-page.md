# An UPDATE that outgrew its page

**Found by** a model-run outside test of limits and tenants.

**How it showed.** Setting a text of 16,000 characters in 40,000 rows ended all three storage nodes in turn.

**Cause.** A page of 32,768 rows was rewritten whole, and charged only afterwards.

**Fix.** `SlicedRows` hands a page on in slices, each sized by what the last one took, and tries a smaller one if memory is short. `NewRows` charges each row before it copies it. Sizing pages by the constants would not have covered computed texts.

**Test.** `CorrectionMemoryTest.anUpdateMayMakeItsRowsFarLargerThanMemory`
