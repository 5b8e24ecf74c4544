# Empty for unknown in the console

**Found** by a model-run outside test of the console, in Chromium. A write token got a green "All serving" while all storage nodes were stalled.
Typing in the filter of a list that had not loaded gave "No failover is on record" or "There is no database".

**Cause.** The gateway leaves out of its lists what a token may not read, and the console took no rows for no trouble. A list began as empty, not as unloaded.

**Fix.** `/admin/catalog` says what the token reads, and the console asks once a session. A write token gets a banner and no data. No regions is not green.
A list shows nothing until it has loaded.

**Test.** `ConsolePartialViewsTest`: the write token, the tenant without regions, and the list that was never loaded.

**Not chosen.** Refusing the system tables to write tokens, which would break programs that read them. **Cost.** One more request before the first view.
