# An accepted loss showed the value that is reserved for NULL

**Found** by a model-run outside test of the operator's tools. After `accept-loss`, a field read -9223372036854744559.

**Cause.** A field stores NULL as that value from its first default on. The default was among the lost changes, so the table read the value as data.

**Fix.** A flush mark lists such fields, and the salvage makes the table read them in that way again, before any region opens (`LostDefaults`). For a field that no manifest lists, the replay leaves the value out of the log's rows.

**What failed.** An ordinary `ALTER TABLE` after the salvage let a query see the value first. Reading every field in that way would have cost all tables their stored summaries.

**Cost.** Four bytes a manifest for each such field. If a client had written that very value as data, and it was only in the log, it is among the accepted losses.

**Limits.** A table is not mended if the older folder is from before cluster version 5 or has the table as dropped. A field is not mended if a materialized view of that folder reads it.

**Tests.** `LostFlushTest.aNullStaysNullThoughItsFieldsDefaultIsLost` and the test after it.
