# An import took units for names, and missed zones

**Found by** a model-run outside test of [the fixes to the import](an-import-still-misreads-some-files.md). The first three came with those fixes, and are in no release.

| File | Got | Cause | Now |
|---|---|---|---|
| `#Logged,power,speed` above `TS,kW,m/s` | Fields called `kW` and `m/s` | A line that names its time outranked any comment | It needs `--header`, as it does without the `#` |
| A column `tz` of `-5` with one `-999` | UTC | One odd cell ruled the column out | Usual marks for no value are passed over |
| `utc_offset_seconds,timezone` above `0,GMT` | Refused | The next label passed for the value | A label with no value beside it takes the one under it |
| `Source,Time Zone` above `NSRDB,-7`; a column of `Europe/Paris` with one `unknown` | UTC | As the two above | They need `--zone` |

**Tests.** `CsvUnclearTest`.

**Rejected.** Taking the comment for the names, as 0.3.0 did: `# Site,North` above `time,kW` has the same form.

**Since.** [A later fix](an-import-took-a-title-for-names.md) reads the first file again, and covers the titles and the `PM UTC` that this one left.

**Cost.** A comment without spaces after its commas, right above as many names that look like units, needs `--header`.
