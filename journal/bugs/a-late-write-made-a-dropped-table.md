# A write that had ended made a dropped table again

**Found** by reading. In the simulator, a gateway's messages to the coordinators were held for 8 s. Its write got a 503, another gateway dropped the table, and the table was back, empty. Columns and renamed names came back in the same way.

**Cause.** A write's request for a table or a column was carried out whenever it arrived.

**Fix.** The request names the index of the gateway's catalog. The leader remembers when each name was last taken away (`FreedNames`), and makes none that was taken after that index. A write that still waits plans again.
A deadline would have needed clocks. Counting every change of the table would have starved a new column beside constant `ALTER`s.

**Cost.** A new leader knows nothing of earlier drops, so a gateway's first such request after an election may take a second round, and leave a failed procedure. A gateway of 0.3.0 names no index, and is not checked.

**Test.** `LateEnsureTest`. It was not shown on real processes.

**A wrong lead.** A later reading took the recorded index for too low while an entry is in flight. It is exact: the index counts changes, and the leader's working state has all of them. `theLastCatalogWithTheTableIsTooOldAlsoBesideOtherEntries` passes with no fix.
