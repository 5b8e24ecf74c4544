# A hidden row failed a scalar subquery

**Found by** a model-run outside test of recent fixes.

**How it showed.** A `DELETE` got `21000`, though its subquery gave one row. A shorter TTL hid the other.

**Cause.** An error of [the second binding](a-hidden-row-made-a-delete-choose-others.md) failed the statement. The first binding also computed values for hidden rows, and failed on their missing partners.

**Fix.** An error about values in the second binding spares the hidden rows. The first computes values only for visible rows.

**Test.** `HiddenRowsTest.aHiddenRowFailsNoSubquery` and `aHiddenRowGetsItsValueFromAHiddenPartner`.
