# A correction passed over the rows that a leap hid

An outside test confirmed a lone host's clock that was a year ahead, ran an `UPDATE` with a join, and turned the time back within the undrop window.
All 216 rows came back without the update. A plain `UPDATE` or `DELETE` had covered them, since regions apply those themselves.
Every correction that the gateway lists or decides by absence missed them, because the gateway looked for hidden rows only where a table had a shorter TTL.

Now the gateway treats a recent leap as it treats a shorter TTL (`Expiry.withLeapAsCut`).

| Option | Result |
|---|---|
| Give the correction a schema that shows the leap as a shorter TTL | Tried. Blocks compare schemas whole, so they replanned without end. |
| Let regions apply every rule to the rows that a leap hides | A gateway that had not heard of the leap would delete by an absence that only the leap caused. So a rule says whether its subqueries have read the hidden rows. |
| Leave out leaps that add up to less than a minute, since each restart leaps by seconds | Chosen at first, and wrong. A second outside test set a clock 55 s ahead, deleted all rows with `RETURNING`, and turned the time back. A deleted row showed again, and a longer TTL kept it. |
| Never turn such a leap back, and let the time stand | Not built. Leaps are merged and undone in parts, so the time would need a second record of what corrections have passed over. |
| **Count every leap** | Chosen. For one undrop window after a restart that leapt, a correction whose subquery reads a table with a TTL may run it twice. A step of under a second still counts as no leap, since two clocks cannot be read at one instant. |

Of the statements in `CorrectionAfterLeapTest`, four left the hidden rows uncorrected before the change.
