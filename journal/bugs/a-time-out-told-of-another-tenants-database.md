# A time-out told a tenant of another's database

**Found by** an outside test of 0.6.0's tokens. A token of `north` sent a slow query that reads no table, with `db=south`. The error named south's `statement_timeout`. With a database that does not exist, the query succeeded.

**Cause.** A statement took the limit of the database that its request named, before any check of rights. By the same route, a tenant could escape its own limit in a query that reads no table.

**Fix.** The limit is that of the statement's `Origin`, which already decides whose turns and memory it uses: the token's database, or the named one for a token that covers all.

**Test.** `RunningQueriesTest.aTenantHasItsOwnTimeOutWhicheverDatabaseItNames`.
