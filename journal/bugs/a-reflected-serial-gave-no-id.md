# A reflected serial gave no id

**Found by** a model-run outside test of everyday use.

**Showed.** SQLAlchemy stored a row in a reflected table with a `SERIAL` key, and did not learn its id.

**Cause.** It recognizes an identity column by its sequence, which it reads as JSON. The catalog had no sequences, and called the result of `json_build_object` a text.

**Fix.** The catalog gives a serial column a default of `nextval`, which SQLAlchemy also accepts.

**What failed.** The first fix listed a sequence for each serial column. A model-run outside test of that fix found that Alembic then generated a migration which removed the serial, that Liquibase tried to drop the sequence, and that a reflected table could not be made again.

**Test.** `PythonClientsTest.sqlalchemyReflectsAndPandasAppends`.
