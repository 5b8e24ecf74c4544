# Last values of many series were refused

**Found by** a lead from model-run testing of the clients. On a cluster of 3 GB, the last value of each of 200,000 series got a final 400 for a storage node's memory. So did their sum, though a sum of their maxima answered.

**Cause.** A node gives its groups in one reply, and gathers last values until its scan ends, also under an outer aggregate.

**Fix.** After such a refusal, `GroupParts` reads sixteenths of the series' keys in turn, and cuts a refused one again. Nodes of 0.3.0 know such ranges from paged scans.

**Rejected.** Reducing last values on the node as it reads. It helps only the sum, and a scan up to `now()` may read a series twice.

**Test.** `RefusedLastValuesTest`.

**Cost.** The refused tries. One farm's series share half of their key, so they take up to nine, and a series that is too large by itself up to 17.

**Limits that stay.** The groups must fit in the gateway's memory. Other aggregates with a group for each series, unless they [keep texts](bugs/charged-texts-refuse-a-query-that-ran.md), must fit in a storage node's, since each refused try would read the history.
