# Two meanings of the same bytes

Two wrong answers stay open because two histories that need different answers leave the same stored data. This follows from reading the formats, and no fix was built.

| Issue | One history | The other | What is stored |
|---|---|---|---|
| A join misses a copied time | A driver read `.123456389` as `.123456`, and inserted it. The join should match. | A driver inserted an event of its own at `.123456`. The join must not match. | `.123456000`, from the very same statement |
| A view of 0.3.0 sorts otherwise | 0.3.0 stored `SELECT farm < 'i' AS "Farm" ... ORDER BY farm`, and sorted by the output | 0.4.0 stored it, and sorted by the column | The same text and used columns, and no release |

Any rule that mends one history breaks the other, which works today. A refusal breaks it too.

[A change by a copied time](bugs/a-delete-by-a-copied-time.md) is refused all the same, since it would lose a row. A query can compare `date_trunc('microseconds', time)`. Views have stored their names resolved since 0.5.0, so making the view again settles it.
