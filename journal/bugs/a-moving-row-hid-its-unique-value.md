# A moving row hid its unique value

**Found by** a model-run outside test of rows.

**Showed.** While one client kept updating a row's primary key, another inserted that row's unique value.

**Cause.** Regions apply a correction one after another, so the row was briefly in none. The `UPDATE` had not taken the table's turn, since it assigned no unique column.

**Fix.** In a table with a unique index, an `UPDATE` of the key takes the turn too. It is thus a block, and limited to 4 MiB.

**Test.** `UniqueKeysTest.aKeyChangeThatOneRegionHearsOfLateLetsNoDuplicateIn`.
