# A load followed a column that was copied

**Found by** a model's reading of [an earlier fix](a-late-write-reached-a-replaced-column.md).

**How it showed.** A migration renamed a column and copied it to a new one. A load that was under way then stored its rows in the old column alone, and succeeded.

**Cause.** A load followed a rename unless another column took the name.

**Fix.** It gets a 503, as a write does. The price is that a harmless rename also fails a load of that column.

**Test.** `AlteredLoadTest`.
