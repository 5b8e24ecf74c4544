# A zone under its label

**Found by** a model-run outside test of [the fixes to the import](an-import-took-units-for-names.md). Each file was imported with exit code 0.

| File | Got | Cause | Now |
|---|---|---|---|
| `Time zone:` above `-7`; `Site,TZ` above `North,-5` | UTC | A label with its value under it had to be one of two cells, without a colon, and spelled out | Any label without a value beside it looks under it |
| `Site,Time zone` above `North,UTC` and `South,-5` | UTC | Only one line was read | All lines of that width are |
| A column of zones with a mark given by `--missing` | UTC | Only the usual marks were passed over | The user's are too |
| `# Logged, power, speed` above `TS,kW,m/s`, or a blank line between them | Fields called `kW` and `m/s` | Spaces made the comment prose, and only the line just above was looked at | It needs `--header` |

**Test.** `CsvUnclearTest`.
