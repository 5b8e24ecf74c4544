# An upsert that grew on the leader

**Found by** a model-run outside test of limits and tenants.

**How it showed.** A transaction that upserted 40,000 new rows into a table of 300 columns ended two leaders.

**Cause.** The leader lists every column of such a row, but the limit counted only those of rows that already existed.

**Fix.** `NetRows` counts rows times columns before it lists them. That also holds for blocks from gateways of 0.5.0.

**Test.** `CatalogSizeTest.aBlockCountsAllColumnsOfTheRowsThatItUpserts`
