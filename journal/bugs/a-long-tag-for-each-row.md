# A long tag was sent again for each row

**Symptom.** On starved cores, a query of 80,000 rows with a tag of 4,000 characters failed with "storage-1 has not answered". With the whole cluster and three busy loops on two cores, it failed three times in three.

**Cause.** In memory, all rows of a series share one string for each tag. A message did not know that, and the storage node's loop encoded the tag once for each row.
A page of 4,000 rows became 16 MB, in a buffer that had doubled many times, and the gateway's loop made 4,000 strings of it. A gateway gives a query up when its patience has ended and the node has been silent for two seconds.
The silence itself was not traced. Fresh huge pages, which took about 40 ms each on that virtual machine, probably made it longer.

**Fix.** From cluster version 5, a page's columns of text travel as runs (`FoldedPage`), so that page holds the tag once. The same starved run then passed, in its one try.
`ScanMessageSizeTest` bounds the bytes of such a reply, and fails when folding is turned off.

**Considered and not built.** Smaller pages would have made every extract take more rounds. Encoding on a worker would have kept the wasted bytes. A page of 16 MB of texts that all differ is still encoded on the loop.
