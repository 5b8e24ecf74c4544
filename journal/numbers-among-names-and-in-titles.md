# Numbers among names and in titles

**Still open.** A model-run outside test of the fix for titles found it.

**How it showed.** `time,1001,1002` above a line of units is refused, though 0.3.0 read it. `Date,13,January` above `Timestamp,kW,m/s` gives fields called `13` and `January`, as in 0.3.0.

**Cause,** by the code. `UnitLines.tellsOfATime` judges a number by its shape, whatever stands below it.

No fix was tried, and it has no test yet.
