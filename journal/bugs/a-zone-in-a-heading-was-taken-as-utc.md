# A zone in a heading was taken as UTC

**Found by** a model-run outside test of the clients. The ten digits were a known limit.

**Showed.** Times under `time_cet`, `Time (+01:00)` or `Time (US/Eastern)` were stored as UTC. `1301202400`, meant as 13 January 2024, became 2011.

**Cause.** Zones were a short list in capitals. Ten digits were Unix time whenever they could be.

**Fix.** `ZoneNames` takes abbreviations, cities and long names from the JDK, and finds them and offsets in any case in the time's heading. Titles are held to
capitals and regions, unless they speak of a zone. Unix times stop the import if all of them also spell a date in one pattern.

**Wrong guess.** That all of the JDK's names would do: `AT` is Atlantic Time, and stopped `created_at`.

**Test.** `CsvTimesTest.aHeadingThatMayNameAZoneNeedsTheOption`, `otherHeadingsAreInUtc` and `digitsThatSpellDatesAreNotTakenForUnixTime`.

**Cost.** Some files in UTC now need `--zone UTC`, and a few very short ones `--time-format s`.
