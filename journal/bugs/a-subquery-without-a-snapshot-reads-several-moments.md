# A subquery without a snapshot reads several moments

**Found by** a trial script for `tallow check overlaps`, on real processes whose gateway lost a fifth of its packets.

**How it showed.** A client keeps the spread of a table's values at 11. `UPDATE readings SET spread = (SELECT max(n) - min(n) FROM ring)` stored spreads from 11 to 39.

**Cause.** A snapshot needs every owner's answer within 0.25 s. Without one, the statement reads each region at another moment, as a query does.
Its last check passed if the corrected table had had no write, or if a second such reading agreed.

**Fix.** Such an attempt commits only if the tables of its subqueries have had no write since before it read them. Otherwise it tries a snapshot again.

**Cost.** Beside an owner that stays far, a statement that reads a busy table times out. Each attempt pauses that table's writes for up to 0.25 s.

**What remains.** A statement still relies on its second reading while an owner runs 0.5.0, or lacks the memory for a snapshot. No later attempt would get a snapshot then.

**Test.** `TornSubqueryTest`.
