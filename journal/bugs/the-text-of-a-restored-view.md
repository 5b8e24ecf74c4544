# The text of a restored view names the original database

**Found by** a model-run outside test of the operator's tools.

**How it showed.** A view of `north.t` was restored with its database as `north_before`. It rightly read `north_before.t`, but `SHOW CREATE VIEW` still said `north.t`, which has other rows.

**Cause.** `SchemaEditor.transplant` keeps the view as it is, and the listing does not notice that a source's written database is no longer the view's.

**Fix.** `ViewText` replaces a table that is named in another database than the view's own, as it does a renamed one.

**Test.** `ViewsTest.theTextOfARestoredViewReadsTheCopy`.
