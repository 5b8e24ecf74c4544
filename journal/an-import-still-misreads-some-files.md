# An import still misreads some files

**Found by** a model-run outside test of the fixes to the import.

| File | Got | Cause | Now |
|---|---|---|---|
| Nights such as `17:00-8:00` and `18:30-7:00`, or ranges on a 12-hour clock | Their ends became offsets. 0.3.0 did that only for hours of two digits. | Whatever could be no range was an offset | An offset may move only by the hour of summer time, and other files need `--dash` |
| `Time (UTC-5 minute data)` | UTC. This is in no release. | `5 minute` passed for an interval | It needs `--zone` |
| A column of `A` and `P`, or of AM and PM beside a zone | The afternoon is stored in the morning | Only some forms are joined to the time | **Open** |
| A column of `Eastern Standard Time`, `EST/EDT` or `-0500` | UTC | Such a column counts only if its cell is plainly a zone | **Open** |
| A `#` comment with a comma, above names that look like units | The comment gives the names | A line of units ranks below any other | **Open** |
| A column of numbers called `Tz (s)` | Refused without `--zone`, where 0.3.0 read it | The heading passes for `tz` | **Open** |

No fix has been tried for the open ones.

**Tests.** `CsvUnclearTest`. Its cases of the first two rows failed before the fix, and the others are expected to fail.

**Cost.** Times without seconds or a `T`, in several zones west of UTC, need `--dash offset`.
