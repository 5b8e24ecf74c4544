# A vague word outranked the time's name

**Found by** a model-run test of the latest fixes.

| Input | Got | Cause | Now |
|---|---|---|---|
| `Measured at,North,WT01` above `Timestamp,kW,m/s` | Fields called `North` and `WT01` | [A fix](an-import-took-a-title-for-names.md) trusted such a word above a sure name for the time | It needs `--header`, as does `#Logged,power,speed` above `TS,kW,m/s`, which has the same shape |
| `time,80m,100m` above `,m/s,m/s` | Refused | Any name that starts with a digit was a span | Beside a plain name for the time, a height, a channel or an identifier is a name |
| `PM UTC` with U+202F | 12 hours early | A shortcut knew two kinds of space | It knows this one too |
| `--with-types` for a view with an array of timestamps | Marked as `time` | The type was told by its start | An array is text |

**Test.** `CsvUnclearTest`.
