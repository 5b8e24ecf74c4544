# A name in another case hid the exact one

**Found by** a model-run outside test of the clients, against PostgreSQL.

**How it showed.** `SELECT to_char(time, ...) AS "Time" ... ORDER BY time DESC LIMIT 1` sorted by the text, and gave an older row. `GROUP BY`, `DISTINCT ON`, a subquery's columns and table aliases went wrong alike.

**Cause.** A name is looked for in several lists in turn, such as outputs and then inputs. Each list fell back to ignoring case before the next was tried.

**Fix.** The exact name wins, in whichever list. Where PostgreSQL would then refuse the query, it keeps its meaning: an output `"Time"` still answers to `ORDER BY time` if the groups have no such key.

**Rejected.** Always taking an outer query's exact column, as PostgreSQL does. `turbine IN (SELECT turbine FROM alarms)`, whose column is `"Turbine"`, would silently become true for every row.
It is taken if the statement quotes the inner name somewhere. Otherwise the name is refused as ambiguous, but a view that an earlier release stored keeps the inner column.

**Cost.** That refusal, of a query that ran. Other stored views follow the new rule.

**Test.** `NamesInOtherCasesTest`.
