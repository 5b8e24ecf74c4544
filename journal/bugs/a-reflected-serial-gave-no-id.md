# A reflected serial gave no id

**Found by** a model-run outside test of everyday use.

**Showed.** SQLAlchemy stored a row in a reflected table with a `SERIAL` key, and did not learn its id.

**Cause.** It recognizes an identity column by its sequence, which it reads as JSON. The catalog had no sequences, and called the result of `json_build_object` a text.

**Fix.** The catalog describes each serial column by a sequence, and drivers are told the type `json`.

**Test.** `PythonClientsTest.sqlalchemyReflectsAndPandasAppends`.
