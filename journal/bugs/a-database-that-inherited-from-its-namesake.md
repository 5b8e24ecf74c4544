# A database that inherited from its namesake

**Found by** a model-run outside test of tenants.

**How it showed.** A database was made under a dropped one's name. Its token saw the old tenant's procedures, and its first keyed `INSERT` got 200 and stored nothing.

**Cause.** Keys and procedures knew their database by name.

**Fix.** A drop takes the keys of its `INSERT`s with it. Procedures up to a name's last drop are another tenant's: they are not listed, and their keys give no outcome,
except those of `CREATE DATABASE` and `DROP DATABASE`, whose repeats must spare the new one. No change is queued behind a drop.
A tenant's schema changes and keys carry its database's id, and its listings are followed by a check of its token, so a gateway that lags lends no old token to the new database.
Storing an id in each procedure was weighed, but the ledger already has the order of drops, also for procedures of earlier releases.

**Tests.** `ReusedNameTest`. Its cases of keys and of the queue failed before the fix.

**Cost.** A schema change within a database gets a 503 while a drop of that database is pending.
