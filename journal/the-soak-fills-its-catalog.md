# The soak fills its catalog

**Found by** running `tallow check soak` at 3ed00f4e, for the first time since 0.1.0. It is **open**, and no fix has been tried.

**How it showed.** After 32 minutes, schema changes got a 400, "the catalog is full", and the run failed. No write was lost and no answer was wrong. Live heap on the coordinators had grown from 43 to 290 MB.

**Cause, by the messages.** Its load truncates tables several times a second. Since 0.2.0 each truncation is kept for an hour, for `UNDROP`, and counts against the catalog's limit.
The refusal is as documented, so the scenario probably needs a short `undrop_window`. That changes a fault test's load, and needs a second reader and an hour's run.

**Test.** Only the scenario, which is too long for CI.
