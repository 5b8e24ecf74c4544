# An import took a title for the names

**Found by** a model-run outside test of the fixes to the import. 0.3.0 misreads the first three too.

| File | Got | Cause | Now |
|---|---|---|---|
| `Time interval,10 minutes` or `Date,13 January` above `Timestamp,kW` | A field called `10 minutes` | Any line that began with a word for time was surely the names | It is not if a date, a span or a format stands beside that word. The file needs `--header`. |
| `Turbine,WT01` above `# measured,power` | A field called `WT01` | Only lines of units under the names were doubted | So is a comment with a word for each name, unless the line above heads the time or has the table's columns |
| `PM UTC` in a column of its own | 02:30 for 14:30 | Only a bare mark counted | A mark beside a zone counts, and the zone is joined or asked for |
| `#Logged,power,speed` above `TS,kW,m/s`; `# Messzeit` above `Zeit` | Refused since [the last fix](an-import-took-units-for-names.md), where 0.3.0 read them | Neither word was known to name a time | Such a word does before two or more names |

**Tests.** `CsvUnclearTest` and `CsvHalfOfDayTest`.

**Rejected.** Asking whenever two lines could be the names: that refuses every logger's file with `TS` or `datetime` among its units.
Going by form alone: `#Site,north,roof` above `TS,kW,m/s` has the form of the last file and the other meaning, so only the words can decide. Unknown words need `--header`.

**Wrong guess.** That any word of time beside the heading shows a title. It refused `time,min` above `UTC,degC`, so the line below must also be able to name the time.

**Cost.** `when,power` above `#type,float` needs `--header`. So does `# Messzeit,power` above `Zeit,kW`, which has the form of a label and its value. 0.3.0 read both.
