# A keyed statement ran again at the next site

**Found by** an outside test. A repeated `TRUNCATE` removed rows that the new site had acknowledged.

**Cause.** A restore left out the idempotency keys.

**Fix.** A database that is restored from an archive under its own name gets its spent keys and its `INSERT`s' outcomes. A tenant's spent key is a hash that includes the database's id, so inherited keys are filed with the former id. Statements that only add a table or a column spend no key, and are harmless to repeat.

**Test.** `HandOverTest.keyedStatementsTakeNoSecondEffectAtTheNextSites`, and `InheritedKeysTest`.

**That fix caused a bug,** which a second outside test found: an `INSERT` that the hand-over had refused was noted as failed, and so could not run at the next site. The leader now gives no key away while writes are refused (`aKeyedInsertThatWasRefusedRunsLater`).
