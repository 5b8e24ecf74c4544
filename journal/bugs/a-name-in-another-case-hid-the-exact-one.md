# A name in another case hid the exact one

**Found by** a model-run outside test of the clients, against PostgreSQL.

**How it showed.** `SELECT to_char(time, ...) AS "Time" ... ORDER BY time DESC LIMIT 1` sorted by the text, and gave an older row. `GROUP BY`, `DISTINCT ON`, a subquery's columns and table aliases went wrong alike.

**Cause.** A name is looked for in several lists in turn, such as outputs and then inputs. Each list fell back to ignoring case before the next was tried.

**Fix.** The exact name wins, in whichever list. Where PostgreSQL would then refuse the query, it keeps its meaning: an output `"Time"` still answers to `ORDER BY time` if the groups have no such key.

**Rejected.** Always taking an outer query's exact column, as PostgreSQL does. `turbine IN (SELECT turbine FROM alarms)`, whose column is `"Turbine"`, would silently become true for every row.
It is taken if the statement quotes the inner name somewhere. Otherwise the name is refused as ambiguous, but a view that an earlier release stored keeps the inner column.

**Cost.** That refusal, of a query that ran. Other stored views follow the new rule.

**Test.** `NamesInOtherCasesTest`.

**Left.** A tester of the fix found three faults. No fix was tried for them, and they have no test yet.

- Of 30 views that 0.3.0 stored, made to probe such names, 20 changed their answer or failed. `NamesUsed.has` takes even a heading `AS "Turbine"` for a quoted use, so the subquery above is true for every row after all.
- Those views keep 0.3.0's marks of used columns, so a column that they now read can be dropped.
- In `GROUP BY`, any other use of the name in the select list keeps the old, wrong choice.

The fix stays, since the old bug gave a stale row to an everyday query. Binding older views wholly by the old rule needs a mark of the release in each view.
