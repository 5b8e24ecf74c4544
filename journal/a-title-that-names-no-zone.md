# A title that names no zone

The README listed a wrong answer: if only a CSV file's title gives its time zone, the times are taken as UTC. The test that was expected to fail had this file:

```
# Read off the dial in the control room
time,v
2025-01-13 01:30,1
```

**This title gives no zone.** The dial may show local time or UTC, or be the dial of `v`. Nobody could tell the right instant from the file, with or without its first line.
For a time without a zone the manual states a default, UTC, and the import's summary says whenever it was used. So that is this file's right result.

A title that does name a zone, or mentions time at all, [already stops the import](import-asks-when-a-title-mentions-time.md).

| Option | Result |
|---|---|
| More words and patterns | Each [earlier addition](bugs/a-zone-told-in-prose.md) left the next phrasing open. No list would catch this title without catching most others. |
| Ask for `--zone` under any title | An earlier trial refused 15 of the tests' valid files. The same rows without their title would still be taken as UTC. |
| Always ask for `--zone` | Breaks every script that imports UTC, and gains nothing for a user who reads the summary |
| Keep the default, and close the lists | Chosen |

**The guessing is frozen.** `ZoneTitles` and `ZoneNames` get no new phrasing. A report that a title was passed over is answered by `--zone`. It is a bug only if the import overrides something that a time or a row states, as it [once did](bugs/an-import-overrode-a-column-of-zones.md).

`CsvUnclearTest.aTitleThatNamesNoZoneChangesNothing` replaces the expected failure. The file gives the same instant with and without its title, `--zone` moves it, and the same title with "in local time" is asked about.
