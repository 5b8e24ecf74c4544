# An import still misreads some files

**Found by** a model-run outside test of the fixes to the import.

| File | Got | Cause | Now |
|---|---|---|---|
| Nights such as `17:00-8:00` and `18:30-7:00`, or ranges on a 12-hour clock | Their ends became offsets. 0.3.0 did that only for hours of two digits. | Whatever could be no range was an offset | An offset may move only by the hour of summer time, and other files need `--dash` |
| `Time (UTC-5 minute data)` | UTC. This is in no release. | `5 minute` passed for an interval | It needs `--zone` |
| A column of `A` and `P`, of `p. m.` with a no-break space, or of AM and PM beside a zone or under 200 blank cells | The afternoon was stored in the morning | Only times without a zone, and one spelling, were looked at | The clock is judged as written, and a mark is spelled out before it is joined. Under `AM/PM`, an unknown word stops the import. |
| A column of `Eastern Standard Time`, `EST/EDT` or `-0500`; `Time (Germany)`; `Time zone: Atlantis` | UTC | A zone counted only if it was on a list | Where a zone is expected, whatever is not known to be harmless counts (`TimeWords`, `ZoneTitles`). `ZoneColumn` judges every column by all its cells. |
| `Tz (s)`, `Tz_kNm`, `# Timestamps are UTC. Site: Dublin` | Refused, where 0.3.0 read them | The heading passed for `tz`, and the whole title for a caption | Numbers count only if all can be offsets. Beside UTC, only the clause that speaks of the times counts. |
| A `#` comment with a comma, above names that look like units | The comment gave the names | A line of units ranked below any other | A line that names its time outranks a comment. If it stays open, `--header` is needed. |
| 2^53+1 in a new column with `NaN()`, `inf` or a fraction | Rounded | The file counted as having chosen doubles | Only `--types` does |
| An export without types, with a field such as `ended`, `hour` or `time` | Refused, even by its own table | The choice of the time ignored the table and `--types` | It asks them first |

**Tests.** `CsvUnclearTest`, `CsvHalfOfDayTest`, `CsvTimesTest` and `CsvValuesTest`.

**Rejected.** Refusing every unknown word in a title or a heading: `created_at` and most titles would need `--zone`.

**Wrong guess.** That any title with the word "zone" describes the times. `# Bidding zone: Germany` was then refused, so such a value is judged as a cell under `zone` is.

**Left.** [Some zones in free prose](a-zone-told-in-prose.md).

**Cost.** Times without seconds or a `T`, in several zones west of UTC, need `--dash offset`. `Time (logger)` and a column `offset` of `-5` need `--zone`.
Loading the zones' names in nine languages takes about 0.4 s, for files with a title or an unusual heading.
