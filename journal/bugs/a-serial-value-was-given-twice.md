# A serial value was given twice

**Found by** a record of 149,532 requests under faults, once. It is open.

**How it showed.** An `INSERT` stored a row with the id 375. A transaction began its own `INSERT` 18 ms before that reply, through the same gateway. The first row was deleted at once, and the transaction then committed a row with the id 375. No fault was under way, and no row was lost.

**Suspected cause.** The transaction reads the column's greatest value before it has the table's lock, and the rows only afterwards. No fix has been attempted, and it has no test.
