# Inserts with UNIQUE leaked a gateway's memory

**Found by** a model-run outside test of the fixes to the import.

**Showed.** After about 100,000 rows had been inserted over HTTP into tables with `UNIQUE`, a gateway of 1 GB gave collectors 503s for good.

**Cause.** The check reads the block's own rows through an overlay, which is charged to the budget for bodies. The endpoint closed the cluster's backend, and not the session's, which owns that overlay.

**Fix.** It closes the session's, as the PostgreSQL protocol does.

**Test.** `HiddenHangUpTest.aRequestThatHasEndedHoldsNoRowsOfItsCheckOfUnique`.
