# An import either knows or refuses

**Problem.** Files of a few lines showed the first release exiting with 0 after it had lost or misdated rows. A stray quote
took later rows into one cell. `2024010100` was Unix time in 2034. The end of `00:00-01:00` was an offset. Dates whose
clock stood in the next column landed at midnight. In each case one reading was possible, and no other had been considered.

The rule since: where a second reading exists, the whole column must exclude it, or the import stops and names one option.

| Case | Chosen | Rejected, and why |
|---|---|---|
| Stray quotes | Split a cell that spans lines as if it had no quotes, and refuse if dated rows appear | Strict quoting alone: two ditto marks are valid CSV and still swallow a row. No cells over several lines: comments have them. |
| Ten digits | Unix time is assumed only up to a year from now | Preferring a date where every row spells one: a single mistyped stamp would send the whole file to 2034. The clock decides only between a refusal and a reading. |
| Range or offset | An end keeps step with its start, and an offset stands still | Deciding by the row: `00:00-05:00` is a fine range, and also midnight in New York |
| Repeated hour | Follow each series in both directions, and demand exactly one turn | "The second sighting is the later hour": wrong for files with the newest row first, for a row written twice, and after a gap |
| Date and clock | Join them if the clock's column is called so, else ask | Joining any column of clocks: a day's `08:10` may be a duration |
| Units under the names | Pass over them with a note, if they read as units or the header names its time | Taking the fullest line: with an unnamed time column, that is the line of units |
| Whole numbers | A double, unless it would lose digits | Widening `BIGINT` later: a stored column's type never changes. The cost is that an exported integer column needs `--types` to come back as one. |
| Words among numbers | Refuse at any share, unless there are over 20 different words | A majority: a turbine that was down for most of the day has more `Bad` than numbers |

The extra passes for ranges and repeated hours run only when the file has shown such a time. The second keeps a little for each
series, and nothing for each row.

**Still open.** Ten digits that put the day first (`1301202400`) are a valid Unix time in 2011, and need `--time-format`.
