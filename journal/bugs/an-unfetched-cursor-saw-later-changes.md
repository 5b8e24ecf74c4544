# An unfetched cursor saw later changes

**Showed.** asyncpg opens a cursor by binding a portal, and runs it only at the first fetch. So the cursor gave the rows that its transaction had inserted meanwhile.

**Fix.** A bound query starts before the next statement that changes rows or tables, as a declared cursor starts at once. Its own error waits for its fetch.
A prototype started it where open results are read to their ends. That place is not reached for a schema change, and comes before the inserts that wait in a batch are stored.

**Test.** `check_unfetched_cursors` in `asyncpg_checks.py`.
