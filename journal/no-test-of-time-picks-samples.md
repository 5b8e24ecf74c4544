# No test of a time picks samples

This is superseded by [A short list of shapes](a-short-list-of-shapes.md).

**Problem.** A time-weighted aggregate holds a value across missing samples. So a range that is written anywhere but on the aggregate's own time gives a far too large answer. Three rounds of refusing known spellings each left others open.

**Decision.** `HiddenTimes` turns the default round: a test of a time hides samples unless it is proved not to.

| Class | Tells |
|---|---|
| `TimeTests` | What depends on the time: all that reads it, except a distance to another time of the row |
| `TimeMatch` | Which times of joined rows go with the samples' time, and what a test of them says of that time |
| `Blanks` | Where the time or a lookup may turn a value to null |
| `KnownRange`, `Cases` | Whether that can happen in the range, by trying each hour, weekday or side of a bound |

**Rejected.** A check of the rows as they are read would accept every harmless spelling. But a series that was silent in the hidden stretch has no row to show the harm, and a query would fail on some days only.

**Limits.** A harmless `CASE` that the proof cannot follow, such as one on `to_char(time, 'Dy')`, needs an `ELSE`. Rows that a joined table lacks are missing data, so a value holds across them to the stated end.
