# An older folder acknowledged changes

**Found** by a model-run outside test of the operator's tools.

**How it showed.** A lone coordinator on an older folder made 12 databases before a disk node stopped it. With the latest folder back they were gone, and the running gateway kept a mix of both catalogs.

**Cause.** Until a disk node had asked, `OldCatalogGuard` held back only what could destroy rows at once: leases and manifests. Schema changes, tokens, rolls of a log and the catalog passed.

**Fix.** It now holds back everything but registrations and the listings that show an operator what it waits for.

**Cost.** After a lone coordinator's start, schema changes and new gateways wait for a disk node: up to 2 s if one runs.

**Test.** `OldCatalogGuardTest.nothingIsPromisedOrPublishedBeforeADiskHasAsked`.
