# A parameter with several types

**Found by** a model-run outside test of the clients. `sum(power) * $1 ... WHERE $1 > 0` cut 2.5 to 2 through asyncpg, and
`power < $1 AND power > $1 / 2` divided as integers. `time >= $1 AND time < $1 + interval '1 day'` was refused.

**Cause.** A parameter without a type was bound like a quoted string: afresh at each use, as the type of that place.

**Fix.** `Context.useParameter` keeps the type of the first use that wants one, and later uses see a typed value. So the order of
binding now matters, and follows PostgreSQL's: outputs before `WHERE`, `GROUP BY` after `ORDER BY`, a `CASE` in the order of its text,
a window function's arguments before its window. The constants of an `IN` list share one type of number, which also mends
`n IN (9007199254740992, 'NaN'::float8)`. A place that takes any type, such as `$1 IS NULL`, decides nothing.

**Not copied.** PostgreSQL binds windows last of all, and refuses a statement whose uses disagree. Here a window is bound with its
function, and some of those statements are answered.

**Test.** `ParametersTest` compares types and answers with a real PostgreSQL, as text and in binary.

**Cost.** A statement that relied on two types, such as one `$1` for a text and a number column, needs a cast, as in PostgreSQL.
