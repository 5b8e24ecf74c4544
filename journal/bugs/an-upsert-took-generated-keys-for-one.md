# An upsert took generated keys for one

**Found by** a model-run outside test of the connectors.

**Showed.** `VALUES (DEFAULT, 'a'), (DEFAULT, 'b') ON CONFLICT (id) DO UPDATE` got `21000` on a serial key.

**Cause.** The keys were compared while both were still NULL.

**Fix.** A row whose key has yet to be generated is not compared.

**Test.** `LocksTest.generatedKeysOfAnUpsertDiffer`.
