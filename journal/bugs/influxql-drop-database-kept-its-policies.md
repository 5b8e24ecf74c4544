# InfluxQL's DROP DATABASE kept the database's other policies

**Found by** an outside test of 0.6.0. After `DROP DATABASE north; CREATE DATABASE north`, `SHOW SERIES` listed the old rows of the policy `raw`.

**Cause.** A policy is a database of its own, `"north/raw"`, and the statement dropped one name.

**Fix.** It drops the policies that the coordinators know, and then the database. The steps are separate, so a request that fails may have dropped only some. The database is then still there, and the statement can be repeated.
SQL's `DROP DATABASE` knows nothing of policies, and still drops one name.

**Test.** `AgainstInfluxDbTest.aDatabaseIsDroppedWithItsPolicies`.
