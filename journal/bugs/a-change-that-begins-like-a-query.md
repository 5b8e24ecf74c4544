# A change that begins like a query

**Found by** a model-run outside test of the connectors.

**Showed.** `tallow sql` repeated `WITH ... UPDATE` after a lost reply, and it ran twice. The console sent it without a key, and `export --query` ran `WITH ... DELETE`.

**Cause.** The client and the console each told a query from a change by its first word.

**Fix.** `StatementKind` decides from the parsed statement. The Java client calls the gateway's parser as a library, and treats what it cannot parse as a change. The console first sends each statement to `/sql/query`, which runs only queries, and names the kind of anything else.

**Test.** `RetryTest.afterAFailure`, `ConsoleEditorTest.anUpdateAfterWithThatTheBrowserSendsTwiceRunsOnce` and `ResultFilesTest.anExportRefusesAChangeThatBeginsLikeAQuery`.

**Rejected.** A header that asks for a read-only request. An older gateway would ignore it during an upgrade, and run the change. It answers an unknown path with 404.

**Cost.** The module `client` now uses `sql`. A change from the console takes one more round trip.
