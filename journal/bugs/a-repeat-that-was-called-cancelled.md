# The repeat of a change that was made was called cancelled

**Found by** a model-run outside test of the core, after [the first fix](a-time-out-that-cancelled-nothing.md).

**How it showed.** A keyed `TRUNCATE` succeeded. Its repeat met a stall of the coordinators, and got a final 400 from its database's `statement_timeout`.

**Cause.** The limit was lifted only when the change was sent. Before that a statement waits at the door, for a long text to be parsed, for a confirmed catalog, or for its key.

**Fix.** A database's limit that strikes during such a wait gives a 503. The first form left out the parsing, which a tester of the fix showed.

**Test.** All cases of `TimedOutRepeatTest` failed before the fix.

**Cost.** A query that spends its database's whole limit at the door gets a 503 too, where it got a 400.
