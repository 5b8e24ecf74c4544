# A subquery without a snapshot reads several moments

**Open. Found by** a trial script for `tallow check overlaps`, on real processes whose gateway lost a fifth of its packets.

**How it shows.** A client keeps the spread of a table's values at 11. `UPDATE readings SET spread = (SELECT max(n) - min(n) FROM ring)` stored spreads from 11 to 39.

**Cause.** A snapshot needs every owner's answer within 0.25 s. Without one, the statement reads each region at another moment, as a query does.
Its last check passes if the corrected table has had no write, or if a second such reading agrees.

**Not tried.** Watching all its tables for writes would catch a single overlap, but two wrong readings can agree. Requiring a snapshot would make such statements time out beside a far owner, or one of 0.5.0.

**Test.** `TornSubqueryTest`, which is expected to fail.
