# A DELETE of all rows on full disks

**Found by** a model-run outside test of an earlier fix.

**Showed.** On full disks, `DELETE FROM t` failed after 20 s, and queries of the table got 503s meanwhile.

**Cause.** `EmptyTable` held the table while the flush before its count waited for room.

**Fix.** On full disks the hold ends with the first round after 1 s, which queries outwait. The error points to `TRUNCATE`.

**Test.** `EmptyingTest.fullDisksEndTheHoldBeforeAQueryFails`.

**Rejected.** Reporting the gateway's earlier count would let the statement succeed, but that count can be too low.

**Cost.** Unlike in 0.5.0, the statement needs room for the table's unflushed rows.
