# A new quota ended exports

**Found by** a model-run outside test of the clients. It came with the fix for options that a gateway had not heard of, and is in no release.

**Showed.** One change of a database's quota ended its running exports. Two, or one beside a new field, ended its cursors.

**Cause.** Such a change gives each table a version that writes must be planned under again. One number, `additiveSince`, said that and also whether a read may go on.

**Fix.** A table's version also carries `rowsSince`, which such a change leaves where it was. Paged results and `Tallow-Tables` go by it.

**Rejected.** Comparing columns and regions in the gateway: after splits a truncation looks the same, and an export's queries may reach different gateways.

**Test.** `LaggingGatewayTest.aResultGoesOnAcrossANewLimitButNotAcrossATruncation` and `ImportExportTest.anExportFailsIfItsTableChanges`.

**Cost.** A new component, so it needs cluster version 4. Until that is on, such a change still ends an export, and a result survives only one (`ScannedTables`).
