# Charged texts refuse a query that ran

**Still open.** A model-run outside test of the charge for groups' texts found it.

**How it showed.** On a heap of 202 MB, `max` of a text for each of 600 series, 15,000 characters each, got a 400 for memory. 0.3.0 answered it.

**Cause.** The texts now count, and once more for sending. Only a query of last values is then read in parts.

**Why the charge stays.** Without it, a larger query of the same kind killed a storage node and its heir. Reading other grouped scans in parts was not tried.

**Test.** `KeptTextsTest.anAnswerMayTakeMoreThanHalfOfTheMemory` is expected to fail.
