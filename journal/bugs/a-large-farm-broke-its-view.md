# A large farm broke its view

**Found** by a model-run outside test of fleets. With 20,000 devices in one farm beside 40 small farms, a view of 61 aggregates could not be read or stored, so its table's rows never expired.

**Cause.** One bucket was halved by key until it seemed to fit, judging by the share of each source's key range. A farm's series share the upper half of their keys, so they seemed to be a few once the range was narrow.

| Option | Verdict |
|---|---|
| Halve again when the memory runs out | Not built. It takes 32 halvings to reach inside a farm, and each would first fill the memory. |
| List the series by a scan | Not built. It reads the pages twice. |
| **Cut by the keys of the stripes, and of the memtable's order** | Chosen. The scan needs those indexes anyway, and no piece is empty. |

Keys are still taken to be even within a stripe, so a piece can be up to 128 series of each run too large.

**Test.** `LargeFarmTest`.
