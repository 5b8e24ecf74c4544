# A stray end marker in COPY

**Found by** a lead from model-run testing, checked by sending about 240 inputs to Tallow and to PostgreSQL 15.

| Input | PostgreSQL 15 | Before | Now |
|---|---|---|---|
| `\.` within a line | An error, or the end of the data | A dot | An error |
| A lone carriage return among lines that end in a line feed | An error | Two rows | An error |
| A backslash as the last byte | Dropped | Kept | Dropped |

**Cause.** Only a whole line was compared with the marker, and either character ended a line.

**Kept.** Tallow's texts may hold a zero byte, so `\0` is read. LF and CRLF may mix. Data after the marker is refused, where PostgreSQL drops it.

**Test.** `CopyTest.aStrayEndMarkerOrCarriageReturnIsRefused` and `aBackslashAtTheEndOfTheDataIsDropped`.
