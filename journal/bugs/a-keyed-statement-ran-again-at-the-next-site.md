# A keyed statement ran again at the next site

**Found by** an outside test. A repeated `TRUNCATE` removed rows that the new site had acknowledged.

**Cause.** A restore left out the idempotency keys.

**Fix.** A database that is restored from an archive under its own name gets its spent keys and its `INSERT`s' outcomes. A tenant's spent key is a hash that includes the database's id, so inherited keys are filed with the former id.

**Test.** `HandOverTest.keyedStatementsTakeNoSecondEffectAtTheNextSites`, and `InheritedKeysTest`.

**That fix caused a bug,** which a second outside test found: an `INSERT` that the hand-over had refused was noted as failed, and so could not run at the next site. The leader now gives no key away while writes are refused (`aKeyedInsertThatWasRefusedRunsLater`).

**It also rested on a wrong guess:** that a statement which only adds is harmless to repeat. A repeated `CREATE TABLE` brought back a table that had been dropped since. Such a statement spends no key, and only its result stops a repeat.
Spending its key would let creations displace the keys of drops, and add to every commit. So a restore takes the keys of the checkpoint's results as spent, as far as there is room (`aKeyedCreationDoesNotBringBackATableAtTheNextSite`).

At first it took only successes. A third outside test repeated a `CREATE TABLE` that had failed, after its table was dropped, and the repeat ran. Failures now count too, except a block that no client awaited, which may start afresh at the old site as well (`aKeyedCreationThatFailedDoesNotRunAtTheNextSite`).

The keys of dropped databases were [left out for longer](the-keys-of-a-dropped-database-stayed-behind.md).
