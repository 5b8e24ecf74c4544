"""Checks SQLAlchemy, and pandas through it. Argument: the URL of a database that has the sample tables."""
import sys
from datetime import datetime, timezone

import pandas
import sqlalchemy
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from sqlalchemy.dialects.postgresql import insert


def expect(actual: object, expected: object) -> None:
    assert actual == expected, f"expected {expected!r}, got {actual!r}"


engine = sqlalchemy.create_engine(sys.argv[1], pool_pre_ping=True)
inspector = sqlalchemy.inspect(engine)
expect(sorted(inspector.get_table_names()), ["assets", "readings"])
expect(inspector.get_view_names(), ["busy"])
assert "power > 0" in inspector.get_view_definition("busy")
expect((inspector.has_table("assets"), inspector.has_table("nothing")), (True, False))
expect([(column["name"], str(column["type"]).replace("_", " "), column["nullable"])
        for column in inspector.get_columns("assets")],
       [("turbine", "TEXT", False), ("rated", "DOUBLE PRECISION", True)])

metadata = sqlalchemy.MetaData()
metadata.reflect(engine, views=True)
assets, readings = metadata.tables["assets"], metadata.tables["readings"]
expect([column.name for column in readings.primary_key], ["farm", "turbine", "time"])
expect(readings.c.time.type.timezone, True)
with engine.begin() as connection:
    upsert = insert(assets).values(turbine="a1", rated=3000)
    connection.execute(upsert.on_conflict_do_update(index_elements=["turbine"], set_={"rated": upsert.excluded.rated}))
    joined = sqlalchemy.select(readings.c.power, assets.c.rated).join(assets, assets.c.turbine == readings.c.turbine)
    expect([tuple(row) for row in connection.execution_options(stream_results=True).execute(joined)], [(817.6, 3000)])

frame = pandas.DataFrame({
    "time": pandas.date_range(datetime(2026, 2, 1, tzinfo=timezone.utc), periods=3000, freq="s"),
    "farm": "c", "turbine": "c1", "power": [None] + [n / 8 for n in range(2999)], "status": range(3000)})
frame[:2000].to_sql("readings", engine, if_exists="append", index=False)
frame[2000:].to_sql("readings", engine, if_exists="append", index=False, method="multi", chunksize=400)
stored = pandas.read_sql("SELECT * FROM readings WHERE farm = 'c' ORDER BY time", engine)
pandas.testing.assert_frame_equal(stored, frame)
expect(pandas.read_sql("assets", engine).to_dict("records"), [{"turbine": "a1", "rated": 3000}])

with engine.begin() as connection:
    connection.execute(sqlalchemy.text('CREATE TABLE "Farms" (id SERIAL PRIMARY KEY, name TEXT)'))
farms = sqlalchemy.Table("Farms", metadata, autoload_with=engine)
with engine.begin() as connection:
    expect(connection.execute(farms.insert().values(name="marge")).inserted_primary_key[0], 1)
    farms.to_metadata(metadata, name="copies").create(connection)
    expect(connection.execute(metadata.tables["copies"].insert().values(name="marge")).inserted_primary_key[0], 1)
    model = sqlalchemy.MetaData()
    sqlalchemy.Table("Farms", model, sqlalchemy.Column("id", sqlalchemy.Integer, primary_key=True),
                     sqlalchemy.Column("name", sqlalchemy.Text))
    options = {"compare_server_default": True, "include_name": lambda name, kind, _: kind != "table" or name == "Farms"}
    expect(compare_metadata(MigrationContext.configure(connection, opts=options), model), [])
    # Liquibase would try to drop or to create any sequence that it saw.
    expect(sqlalchemy.inspect(connection).get_sequence_names(), [])
print("all checks passed")
