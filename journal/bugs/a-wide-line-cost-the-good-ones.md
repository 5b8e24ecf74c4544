# A line with too many columns cost the good ones

**Found by** a model-run outside test of the clients.

**Showed.** One line of 5,000 fields made the other lines of its table get a final 400, if they needed the table or a new column.

**Cause.** All lines' columns go into one change, which the coordinators refused whole.

**Fix.** The gateway counts the columns, and refuses only the line that would pass the limit.

**Left.** A change that is refused because the catalog is full still costs every line of that table which needs a new column.

**Test.** `WriterTest.aLineWithTooManyColumnsCostsNoOtherItsTable`.

**Cost.** None.
