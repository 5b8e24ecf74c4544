# Parsing SQL: JSqlParser sees only an outline

**Problem.** A last-hour query should take well under a millisecond, and dashboards send the same shape with a new
farm or time each call, so a cache keyed by text would never hit. JSqlParser also accepts a dozen dialects: it reserves
words that are good column names, and it parses clauses that a binder could silently ignore.

**Decision.** Our own lexer follows PostgreSQL's rules. It lifts out every name, literal and type, and passes on only
the keywords that we support. JSqlParser parses that outline, such as `select _0 from _1 where _2 = '_0'`, and its tree
is cached by outline. Each execution reads the tree, puts its own names and literals back, and binds afresh. Nothing
that depends on a schema is cached, so there is nothing to invalidate at 300 schema changes a minute.

| One grouped query with changing literals, warm, p50, on a shared machine | Time |
|---|---|
| JSqlParser on the text | 57 µs |
| Lexer, cached outline and reading the tree | 3.5 µs |

Parsing, binding and planning together were about a fifth of the server's CPU samples for one turbine's last hour
(0.2 to 0.4 ms end to end). Caching plans could save no more than that, so it was not built.

**What JSqlParser 5.4 got wrong,** found by printing its trees before writing the binder:

- `a || b + 1` and `a * b ^ c` bind differently from PostgreSQL, with no error. The reader flattens each arithmetic
  chain and groups it again.
- It rejects `CAST(a > 1 AS t)`, so the outline spells every cast with `::`.
- It rejects `a = b IS TRUE`, `- - a`, and `FILTER` after `WITHIN GROUP`. These remain syntax errors.

We expected exponential time on nested parentheses and saw none: 32 levels took at most 13 ms. The cost is memory. A
list of 25,000 literals allocated 435 bytes a token, which is why a query is limited in tokens as well as characters.

**What does not go through it.** DDL and session commands have a small direct parser, since their options are ours.
`INSERT` went through JSqlParser at first and managed 42,000 rows/s. Its cells are nearly all plain literals, so they
are now read directly, and only a cell that is an expression is parsed as one.

**A trap in the binder.** `BETWEEN`, `nullif` and inlined subqueries repeat their operand, so 31 nested levels make a
tree of two billion nodes from 400 characters. Limits on length and nesting do not catch that. The binder charges each
statement for the size of what it builds.
