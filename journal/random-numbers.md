# Random numbers in a planner that copies expressions

Analysts ask for a sample with `ORDER BY random() LIMIT n`, and it was refused. The planner assumes that an expression gives one row one value: it puts a subquery's
outputs into the outer query's filters, and a scan runs again after a failover. No option below was timed, since correctness decided.

| Option | Why not |
|---|---|
| A generator on each node | `SELECT r FROM (SELECT random() r ...) WHERE r < 0.5` would draw twice, and return values over 0.5. Every rewrite would need to know of volatile expressions. |
| A hash of the visible columns | Equal rows would get equal numbers, so a sample of `SELECT farm FROM t` would be of one farm. |
| Always number the rows first | Right, but every row would travel to the gateway. |
| **A hash of a seed and the row's key; number only rows without one** | Chosen. A table's sample is drawn on its storage nodes. |

Where PostgreSQL would draw again for each outer row, the hash would repeat itself. Correlated and recursive subqueries are therefore refused.

A wrong guess: `DELETE ... WHERE random() < 0.5` seemed out of reach, because only a `SELECT` can draw. But a `DELETE` is bound as a `SELECT`, and a test showed that it ran.
It is refused now, since each binding has a new seed.
