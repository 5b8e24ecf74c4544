# Meaning is fixed before any rewrite

**Problem.** The series and the range of a time-weighted aggregate were searched for in the plan, at several stages of its rewriting. Each rewrite had to know about them, and each unknown shape was guessed at.

**Decision.** `Weighings` reads them once, from the bound query, into a `Node.Weigh`. Its input is an ordinary relation of the samples of all times, so any sound rewrite of that input is safe.
This happens just after the binder and not inside it, because a template gets its literals only then.

| Question | Chosen | Rejected |
|---|---|---|
| A `WITH` that is used twice | The aggregate gets a copy of it | Following the shared rows, which lack the samples outside their range |
| A table with a serial key or none | A refusal that says how to name the series | Taking each group for a series, which is right by turbine and silently wrong by farm |
| The subqueries of a change | Run them once they are bound | Rewriting the syntax, which has no scope |

**What failed.** The first version gave a union the column ids of its branches, as the planner had done. Before the rewrites that is unsafe, since inlining relies on ids being unique. `WrappedQueriesTest` found it in one of 480 queries.

**Cost.** Over a union or a shifted time, the gateway reads the samples of all history. A shared `WITH` is computed once more for each aggregate over it.
