# PostgreSQL's types in expressions

**Problem.** Expressions had only the six stored types, and an interval that was a length. `1 - sum(down_s)/(count(*)*600)` showed every turbine as
100% available, a local midnight moved when it passed through a subquery, and `ttl = '30 00:00:00'` deleted rows after 30 seconds. The random
comparison had missed all that, since its grammar held only what Tallow did. PostgreSQL's regression files showed the size of it: of 2,664
statements, 106 had a different answer and 48 were answered where PostgreSQL refuses.

| Option | Verdict |
|---|---|
| Patch each case, as with a flag on a double that says it was a decimal | The flag is lost at the first subquery, which is how the midnight moved. Not built. |
| A new kind of vector for numerics, intervals and arrays | Fastest for those types, but everything that sorts, groups, sends or joins rows gains three cases. Not built. |
| Pack them into text vectors, and hold dates and readings in longs | Chosen. Only comparing and hashing need to know that two texts can be equal. |

Packed values are computed row by row, so the common statements must not meet them. A constant takes the type of the column that it is compared with, a decimal
literal beside a double becomes a double, `extract` goes straight to a double or an integer where one is wanted, and integer sums become numerics only when they end.

**Refusing is an answer.** PostgreSQL guesses at `01/02/03`, skips what `to_timestamp` cannot match, and knows 195 abbreviations of zones. Each imitation of
a guess is a chance for a different one, so only spellings with one reading are taken.

**Result.** The SELECT statements of twelve regression files of PostgreSQL 15.18 (numeric, int8, float8, text, strings, date, time, timestamp, timestamptz, interval,
horology, aggregates) ran on both servers, comparing text and column types. A table was copied as text and cast back in a `WITH` clause. A setting that Tallow refuses was left out on both.

| Of 2,505 statements | |
|---|---|
| The same answer | 1,156 |
| Refused | 1,340, of which PostgreSQL refuses 596 too |
| Different | 7: the last digits of `cbrt` and `cosh` (3), `'now'` in a transaction (2), and `varchar` being `text` (2). [All are documented](../docs/reference/sql.md#differences-from-postgresql). |
| Not comparable | 2, which look up in `pg_class` a table that only PostgreSQL was given |

**Wrong guesses.**

- That the files would pass once the types did. When subqueries and `generate_series` arrived, the same statements found a series that never ended and an aggregate that belonged
  to an outer query. They are worth running after any change to the binder.
- That RE2's `\w` was PostgreSQL's. It knows only ASCII, so `Süd` was not a word.

**The approximate percentile** counts doubles by their leading bits and drops a bit whenever it has over 2,048 bins. A t-digest depends on the order of merging, so the same query
would change its answer after a region moved. Fixed logarithmic bins put all readings of a 50 Hz grid into one or two bins. Neither was built.
