# One key answered for two source databases

**Found by** a model-run outside test of the core.

**How it showed.** `INSERT INTO fleet.summary SELECT ... FROM turbines` ran with `db=north` and then with `db=south`, under one key. The second got the first one's 200, and stored nothing.

**Cause.** A key is bound to the text and to the target's database. The request's `db`, which gives the other names their meaning, was in neither.

**Fix.** The outcome names that database if it is not the target's, and a later try with another gets a 409.

Putting it into the key was the first idea, and would let both run. But a gateway of 0.3.0 would then miss a new one's try, and store the rows twice.

**Test.** `RepeatedInsertTest.theSameTextWithAnotherDatabasesTablesGetsNoFalseSuccess`.

**Cost.** During an upgrade, the repeat of such a statement at a gateway of the other release gets a 409, or a command tag that ends in the database's name.
