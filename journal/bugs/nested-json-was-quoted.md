# Nested JSON was quoted

**Found by** a model-run outside test of the connectors.

**Showed.** `json_build_object` gave an inner object as a string.

**Cause.** Its result was a text like any other.

**Fix.** The result carries a label, which a cast to text removes.

**Test.** `CatalogQueriesTest` compares it with PostgreSQL.
