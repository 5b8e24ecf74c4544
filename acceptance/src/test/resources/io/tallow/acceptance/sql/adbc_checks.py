"""ADBC learns each type from the name of its receive function, and reads rows by a binary COPY."""
import datetime
import sys

from adbc_driver_postgresql import dbapi

with dbapi.connect(sys.argv[1], autocommit=True) as connection, connection.cursor() as cursor:
    cursor.execute("CREATE TABLE by_adbc (time TIMESTAMP, site TEXT, v FLOAT8, PRIMARY KEY (site, time))")
    cursor.executemany("INSERT INTO by_adbc VALUES ('2025-01-13Z', $1, $2)", [("north", 1.5)])
    cursor.execute("SELECT * FROM by_adbc")
    time = datetime.datetime(2025, 1, 13, tzinfo=datetime.timezone.utc)
    assert cursor.fetch_arrow_table().to_pylist() == [{"time": time, "site": "north", "v": 1.5}]
print("all checks passed")
