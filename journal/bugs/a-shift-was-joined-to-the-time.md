# A shift was joined to the time

**Found by** a model-run outside test of the import. It came with the fix for a column of AM and PM, and is in no release.

**Showed.** A `shift` column of `AM` and `PM` vanished, and moved rows by 12 hours.

**Cause.** Any column whose first 200 cells were AM or PM was joined, whatever its heading, the hours and the table said. One blank cell, or `p.m.`, kept a true one from being joined.

**Fix.** `HalfOfDay` reads the whole column. It joins one that is headed so, beside hours from 1 to 12. It keeps one that moves no row, is a tag, or stands beside an hour past 12.
The rest is refused with both options. The join of a date with its clock had the same blindness to the table's columns, and asks them too.

**Wrong guesses.** That a field of the table is always a value: a first file with only mornings makes one of a true AM/PM column. That hour 0 proves a 24-hour clock.

**Test.** `CsvHalfOfDayTest`.

**Cost.** A file with such a column is read once more, up to the row that settles it.
