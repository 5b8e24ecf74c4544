# An import did not name the cause

**Found by** a model-run outside test of 0.2.0.

| Showed | Cause | Fix |
|---|---|---|
| "no column holds times" for `13/01/2025 00:00 - 13/01/2025 00:15` | A range could end only in a clock | It is dated by its start |
| The same, or a wrong line, under 230 lines of settings | The names were sought in 200 lines | Up to 5,000 lines or 1 MiB, while few rows have been seen |
| An exception's text for `--zone UTC-5:00` | Java wants two digits | One digit is read, in values too, and a bad zone gets examples |
| A second column of times became text without a word | | A note |

**Test.** `CsvTimesTest`.
