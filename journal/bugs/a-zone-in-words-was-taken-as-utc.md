# A zone in words was taken as UTC

**Found by** a model-run outside test of the clients.

**Showed.** Times were stored as UTC under the title `All times are Central European Time`, the heading `datetime_beginning_ept`, or beside a column `site_timezone`.

**Cause.** A title was searched for names in words only if it said "zone". The JDK lacks many abbreviations. A zone's column had to have one of a few exact names.

**Fix.** A title that speaks of the times is read like their heading, and so is a comment between the names and the rows. Any title counts that has a zone's name before "time".
An abbreviation in brackets counts even if unknown. A column called `zone` or `offset`, or nothing, counts where its cell is plainly a zone.

**Test.** `CsvTimesTest.aHeadingThatMayNameAZoneNeedsTheOption` and `refuses`.

**Left.** Names are recognised, not understood: a zone in another language, or by a country's name, still passes for UTC.
