# The texts that groups kept killed nodes

**Found by** a model-run outside test of the core. 0.3.0 has it too.

**How it showed.** `last(report, time) ... GROUP BY device` over 8,000 texts of 60 KB ended a storage node of 307 MB with `OutOfMemoryError`, and then its heir. `max(report)` over a subquery ended a gateway.

**Cause.** `min`, `max`, `first` and `last` keep a string for each group. It was charged while it was decoded, and then lived on as part of a group of fixed size. A gateway counted no text in the groups that nodes sent either.

**Fix.** Each accumulator counts its texts. A scan is charged for them as for a large row: once as strings, and once more to send them. Gateways count them too.

**Cost.** Groups whose texts pass about half of a node's memory for a scan are refused, where a node with room to spare used to answer. They are then [read in parts](charged-texts-refuse-a-query-that-ran.md).

**Test.** `KeptTextsTest`.
