# An empty catalog under an old cluster id

**Found by** a model-run outside test of the operator's tools.

**Symptom.** With one coordinator down, `cluster replace` succeeded for all three in turn. They elected a leader with an empty catalog, and the disk nodes deleted every object.

**Cause.** There were three links. The command checked nothing for a voter. An empty coordinator took the cluster's id from a peer that had no log itself. And only a lone coordinator compared its catalog with what disk nodes had seen.

**Fix.**

- `replace` needs another leader, or two other voters with whole logs. `force-start` refuses two empty logs.
- A coordinator that took the id from a peer notes that in `awaits-log`, and takes no requests until the log arrives. An empty one takes the id only from a peer that takes requests. The greeting already says so, so earlier releases need no new message.
- Every leader stamps the disk nodes' duties. One that is shown a later stamp, and can still confirm that it leads, stops with its peers. Stopping alone would not do: each election commits a little, so the next leader could pass for current.

**Cost.** If the first coordinator loses its disk while a new cluster has yet to elect its first leader, the others must be emptied too.
A group does not wait for a disk node after each election, so it can still pass for current if all disk nodes stay away while it commits more than it lost and changes leader.

**Tests.** `LastCatalogTest`, `OldCatalogGuardTest`.
