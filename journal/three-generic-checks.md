# Three generic checks

The suite's faults were random, but its statements were fixed, and nearly every bug of 0.5.0 lay where two features meet. So three checks now choose statements.

| Check | On 0.5.0 | New finds |
|---|---|---|
| `WritePathsTest` | 12 of 60 seeds fail. The three that were read showed rows that a view never counted. | In 500 seeds, one: a block's upsert took a former default |
| `StatementPairsTest` | Among 251 pairs, one stops the leader and two break the catalog's invariant on versions | In all 3,969 pairs, one: a false duplicate key. It later caught a fix that gave a first try a 409. |
| `LimitProductsTest` | 4 of 21 pairs end or stall a node | One: a wide `UPDATE` stalled the gateway |

`TimeWeightedModelTest` and `WrappedQueriesTest` do the same for queries.

The check of pairs has no model. It runs both serial orders on the same code, so a new statement costs one line. It cannot see a bug that shows without a race.

## Wrong guesses

- The first model cleared a field for every NULL. In a table with a time, only an upsert does that.
- A line with a new field is two changes, so a rename can come between them and leave an empty column in the old table. That is now a third order.
- `UNDROP` still works for a moment after `undrop_window` is set to none. The serial orders now leave a second between their statements.

## Left out

A statement's count, quotas that are reached, and anything that needs an open PostgreSQL transaction.
