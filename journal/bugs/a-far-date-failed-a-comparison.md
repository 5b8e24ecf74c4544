# A far date failed a comparison

**Found by.** A model-run outside test of the connectors.

**Symptom.** One row with `valid_to = '9999-12-31'` made `valid_to > now()` fail with `22008`.

**Cause.** Each row's date was cast to a time, and times end in 2262. Only constants were spared.

**Fix.** In a comparison, such a date becomes the first or the last time. An extra operand of the cast says so, which a node of an earlier release ignores: it fails as before. A `CASE` would have worked there too, but would hide the date from the planner's rules for times.

**Test.** `FarDatesTest`.
