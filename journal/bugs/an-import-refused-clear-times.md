# An import refused clear times

**Found by** a model-run outside test of the import. It came with the fix for zones in headings, and is in no release.

**Showed.** `time_utc_10min`, `Timestamp - 10 min` and `Timestamp (UTC) standard` needed `--zone`. Two rows of Unix seconds from early 2024 needed `--time-format`.

**Cause.** A sampling interval passed for an offset, and an everyday word for a zone although the heading said UTC. About one in twenty Unix times from late November 2023 to April 2024 also fits `yyMMddHHmm`.

**Fix.** `ZoneNames` passes over intervals, and over everyday words beside UTC. A heading such as `epoch` settles Unix time.

**Wrong guess.** That any number with a unit is an interval: `UTC+1 Day-ahead` and `UTC+60 min` are offsets.

**Test.** `CsvTimesTest.otherHeadingsAreInUtc` and `aHeadingTellsUnixTime`.

**Left.** `time_utc_1h` may be UTC+1, and `1704110400, 1704110410` under `time` may be ten minutes of April 2017. Both still need the option.
Taking times on whole minutes for Unix time was built and taken out again: it misread `yyMMddHHmm` rows such as 04:00 and 10:00 of one day.
