# On full disks, one more failure ended all queries

**Found by** a model-run outside test of the core.

**How it showed.** One disk of three was full, and another node stopped. Or all were full, and two restarted in turn. Queries got a 503 for as long as was watched.

**Cause.** A query needs its owner's log to be open on two disks (S13). Full disks were offered only to a writer that had no replica at all.

**Fix.** They are offered whenever too few of the open segment's replicas answer the leader unrestarted. Offering them to any writer that asks would have a waiting write roll the log from one full disk to the next.

**Test.** All four cases of `FullDisksTest.queriesGoOnWhenTwoOfALogsDisksFail` failed before the fix.

**Cost.** None.
