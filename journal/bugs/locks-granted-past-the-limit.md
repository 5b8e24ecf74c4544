# Locks granted past the limit

**Found by** a model-run outside test of limits and tenants.

**How it showed.** A database held 52,260 locks, and another tenant got none.

**Cause.** The limit was checked when a request came, and not when it was granted after a wait.

**Fix.** It is checked at the grant too.

**Test.** `SessionLocksTest.locksThatAreGrantedAfterAWaitKeepToTheLimit`
