# Restarts left heirs with too many regions

**Found by** a developer, while [timing kills](../the-phases-of-a-kill.md). A fix was built then and dropped, since no test failed without it.

**How it shows.** It takes hosts with several storage nodes, which restart faster than their regions return. Few nodes are then at ease, and only those are named as heirs.
With eight hosts of five nodes and 77 regions a node, one node stayed heir to 148. With one node on each host, the most was 1.4 times the average.

**Cause.** The leader reviewed an heir only above twice the average, and the review chose the same heir again, since the regions of a group share one.

**Fix.** An heir with a quarter more than the average passes one owner's regions at a time to nodes below the average. It keeps at least the average, so no region passes back. The fullest heir in that run now has 100.

**Cost.** Those regions' new heirs must read them once. That work stays within the budget for moves.

**Test.** `HeirsAfterRestartsTest`.
