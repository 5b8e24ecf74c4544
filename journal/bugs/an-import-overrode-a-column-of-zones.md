# An import overrode a column of zones

**Found by** a model-run outside test. A log had a column of `EDT` and `EST`, and two rows of the repeated hour were swapped. Three rows were stored an hour late, without a word.

**Cause.** The column only made the import ask for `--zone`. With that option it was not read, and the swap passed for the turn of the clock.

**Fix.** `StatedOffsets` reads the same columns that make the import ask, and flags of summer time. What a row states wins over its order and over `--repeated-hour`.
The order dates the other rows only if it agrees with the stated ones.

| Option | Result |
|---|---|
| A list of names and spellings of offsets | Misses `Sommer`, minutes and flags. It also takes a column that says `CET` all year at its word. |
| Learn each cell's offset from the rows outside the repeated hour | Needs rows on both sides of that hour |
| Learn if the file shows both offsets, and otherwise use the zone's own names and plain offsets | Chosen. A column with one value that other rows refute is passed over. |

**Wrong guess.** That the JDK names summer and winter apart in every language. In German it calls New York `EST` all year.

**A second outside test** found three faults in that fix. One odd cell, such as `n/a`, made a column of `CET` count again, so rows that 0.5.1 had dated rightly were an hour late. `dst_port` passed for a flag. And a real flag counted only with rows on both sides of the hour.
Now each cell is refuted by itself, a flag has a whole heading and two values, and its usual words are known. Two readings can remain: `CET` in a file without summer rows, and a `DSTFlag`, which some markets set only in the second hour. If a clear order contradicts those, the import stops.

**Test.** `CsvStatedOffsetTest`, of which 12 of 16 cases failed before.

**Left.** A word that is no name of the zone says nothing unless rows on both sides of the hour explain it, so the order then decides as before.
Of 128 respellings of two such files, only those that garbled or removed the column gave other times.

**Cost.** A file with a repeated hour and such a column is read once more.
