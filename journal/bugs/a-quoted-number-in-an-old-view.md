# A quoted number in an old view

**Found by.** A model-run outside test of upgrades.

**Symptom.** A view of 0.4.0 with `wh / '1000'` over an unsigned column gave 2.5 after the upgrade, for 2.

**Cause.** The older rule was kept for numerals, but not for literals without a type.

**Fix.** In such a view, these are unsigned too.

**Test.** `StoredViewsTest.anOlderViewTakesAQuotedNumberAsUnsigned`.
