# A name in another case hid the exact one

**Found by** a model-run outside test of the clients, against PostgreSQL.

**How it showed.** `SELECT to_char(time, ...) AS "Time" ... ORDER BY time DESC LIMIT 1` sorted by the text, and gave an older row. `GROUP BY`, `DISTINCT ON`, a subquery's columns and table aliases went wrong alike.

**Cause.** A name is looked for in several lists in turn, such as outputs and then inputs. Each list fell back to ignoring case before the next was tried.

**Fix.** The exact name wins, in whichever list. Where PostgreSQL would then refuse the query, it keeps its meaning: an output `"Time"` still answers to `ORDER BY time` if the groups have no such key.

**Rejected.** Always taking an outer query's exact column, as PostgreSQL does. `turbine IN (SELECT turbine FROM alarms)`, whose column is `"Turbine"`, would silently become true for every row.
It is taken if the statement quotes the inner name somewhere. Otherwise the name is refused as ambiguous, but a view that an earlier release stored keeps the inner column.

**Cost.** That refusal, of a query that ran. Other stored views follow the new rule.

**Test.** `NamesInOtherCasesTest`.

**That fix was wrong in 0.4.0.** It let the rest of the statement decide. A heading `AS "Turbine"` counted as a quoted use, so the subquery above was true for every row after all.
Any other use of a name in the select list changed what `GROUP BY` meant. Of 30 views that 0.3.0 stored to probe such names, 20 changed their answer or failed.

**The rule since 0.5.0** is in `CaseRule`. Within one `SELECT` the exact name wins, and between two queries the name is always refused.
A new view is stored with such names quoted, which every release reads alike, so it needs no new format and survives going back.

**Older views** do not say which release stored them, but they do record the columns that they use. One with a disputed name is bound under each earlier rule until it uses just those columns.
Where both releases' readings use the same columns, nothing tells them apart, and 0.4.0's holds. Refusing those was rejected, since it would break sound views of 0.4.0. `StoredViewsTest` has both kinds.
