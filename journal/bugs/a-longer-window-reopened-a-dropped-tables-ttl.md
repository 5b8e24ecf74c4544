# A longer window reopened a dropped table's TTL

**Found by** a model-run outside test of the operator's tools.

**Showed.** A table's shorter TTL had become final. The table was dropped, `undrop_window` was raised, and `UNDROP` and the old TTL followed. Old days came back from the regions that had not compacted, without later corrections.

**Cause.** A change of the window settles the final cuts of live tables first, but passed over dropped ones.

**Fix.** It settles those too, as of their drop, since no row is deleted after that. It also waits for the cluster's time if only a materialized view has a cut.

**Test.** `MistakenExpiryTest.aLongerWindowDoesNotReopenTheTtlOfADroppedTable` failed before.

**Not tried.** A longer window also makes a settled leap of the clock count as recent again.
