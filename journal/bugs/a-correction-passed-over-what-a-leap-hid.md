# A correction passed over the rows that a leap hid

An outside test confirmed a lone host's clock that was a year ahead, ran an `UPDATE` with a join, and turned the time back within the undrop window.
All 216 rows came back without the update. A plain `UPDATE` or `DELETE` had covered them, since regions apply those themselves.
Every correction that the gateway lists or decides by absence missed them, because the gateway looked for hidden rows only where a table had a shorter TTL.

Now the gateway treats a recent leap as it treats a shorter TTL (`Expiry.withLeapAsCut`).

| Option | Result |
|---|---|
| Give the correction a schema that shows the leap as a shorter TTL | Tried. Blocks compare schemas whole, so they replanned without end. |
| Let regions apply every rule to the rows that a leap hides | A gateway that had not heard of the leap would delete by an absence that only the leap caused. So a rule says whether its subqueries have read the hidden rows. |
| Count every leap | Each restart leaps by seconds, so subqueries would run twice for a window after it. Leaps that add up to less than a minute are left out. |

Of the statements in `CorrectionAfterLeapTest`, four left the hidden rows uncorrected before the change.
