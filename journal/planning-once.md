# Planning a dashboard's query once

[Templates](templates-of-queries.md) have since replaced this cache.

**Problem.** At the reference load, parsing, binding and planning took a third of a gateway's loop: 2.6, 8.0 and 2.3 parts of its 44, and 1.4 more to list the names in use.
[An earlier decision](sql-parsing.md) had left plans uncached.

## Options

| Option | Verdict |
|---|---|
| Key by text with the strings lifted out, and patch the values into the plan | Not built. The binder folds, types and prunes by value, so each place would have to prove that its plan holds for other values. `now()`, numbers and lists of another length would miss. |
| Key by the text around WHERE, and bind FROM and WHERE every time | Chosen. Access, names, values and the clock take the usual path, and the conditions only ever reach the scan. |
| Keep the syntax tree too | Not built. It is a second cache for the 2.6 parts. |

A plan is kept only if it at most groups, sorts and cuts one stored table, and its other clauses read neither the clock, the session nor a parameter. Windows, `DISTINCT ON` and gap filling
plan differently for different conditions, and are planned every time. A plan outlives a change to fields that it does not name, by the rule that spares requests (S6).

## Result

A farm's averages against a backend without rows, from text to result, with both builds taking turns in one JVM on a busy machine: 94 to 51 µs with the quick compiler, and 46 to 30 µs with both.
The gain for a whole gateway was not measured. On storage nodes, sorting a plan's columns was 0.9 of their 47 parts, and a plan carries only the ids that it needs, so no layout is kept there.

## Is it right?

`PlanCacheTest` compares a used engine with a new one on 3,200 statements, between changes of columns, names, views, zones, users, parameters and the clock: rows, errors, scans and names in use.
It failed when the zone was left out of the key, when the table's version was ignored, when reads of the clock or the session were not counted, and when any step was taken to suit.
