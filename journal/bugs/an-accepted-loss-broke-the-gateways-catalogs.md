# An accepted loss stopped gateways from following the catalog

**Found** by a model-run outside test of the operator's tools. The older folder was from the middle of a restore. Afterwards a new field in any database got a 500, until the gateway restarted.

**Cause.** An accepted loss gives every table a new version, even a hidden one. When that table was shown, gateways were sent only the difference from a version that they had never had.

**Fix.** The catalog forgets that difference when it shows the table, so gateways get the whole schema.

**Test.** `LostFlushTest.gatewaysLearnOfATableThatTheOlderFolderWasCreating`.
