# JSON beside a literal was quoted

**Found by.** The model that made `json_build_object` nest, and then by trying its neighbours.

**Symptom.** An inner object came out as a string from `coalesce(object, '{}')`, a like `CASE` or `UNION`, and an array. Arrays came out as strings, times lacked their `T`, and `NaN` or a control character gave invalid JSON.

**Cause.** The label for JSON passed a choice only if every branch had it, and never passed an array. All other values were bare numbers or texts.

**Fix.** A literal beside JSON counts as JSON if it parses, and arrays carry the label. `Json` writes each kind of value as PostgreSQL does.

**Test.** `CatalogQueriesTest` compares these with PostgreSQL.
