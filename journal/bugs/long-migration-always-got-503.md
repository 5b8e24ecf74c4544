# A long migration always got a 503

**Found** by a model-run outside test of the guards. 990 schema changes in one request failed on every try, in a healthy cluster.

**Cause.** Each asks the leader, and all shared one wait of 3.5 s.

**Fix.** Each statement of a request gets its own wait.

**Test.** `LaggingGatewayTest.eachStatementOfALongMigrationHasItsOwnPatience`.
