# All up, with one copy of three

Found by a model-run outside test of the operator's tools.

**How it showed.** After `copies` was raised from 1 to 3, every disk node was `up` between two batches of repair, while most regions had one copy. One `replace` then lost rows.

**Cause.** A disk node's state spoke only of the regions that were placed on it.

**Fix.** A node with the only copy of a region that should have more is `catching_up`, and `tallow_copies_missing` counts copies that have no disk node.

**Test.** `LastCopyTest.aDiskWithAnOnlyCopyIsNotUpOnceMoreCopiesAreWanted`.
