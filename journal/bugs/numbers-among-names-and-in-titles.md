# Numbers among names and in titles

**Found by** a model-run outside test of the fix for titles.

**How it showed.** `time,1001,1002` above a line of units was refused, though 0.3.0 read it. `Date,13,January` above `Timestamp,kW,m/s` gave fields called `13` and `January`, as in 0.3.0.

**Cause.** `UnitLines.tellsOfATime` judged the first value by its shape alone, whatever stood beside or below it.

**Fix.** A long number is a name if the line below cannot well be the names: it has nothing or `TS` above the times, or a unit twice. A date or a span that commas have cut into pieces counts as a whole one.

A tester of that fix found that it refused `time,Number,101`, took any line with a blank time cell for units, and missed dates with a weekday or a trailing separator.
The line must now read as units, and a word before a number counts only if it is a day or a month.

**Tests.** `CsvUnclearTest.aNameMayStartWithADigit` and `anUnclearFileNeedsItsOption`.

**Cost.** `time,1001` above `datetime,kW` has the form of `Date,2025` above `Timestamp,kW`, and needs `--header`.
`Date,13,1,25` has the form of `time,10,20,30`, and still names the fields.
