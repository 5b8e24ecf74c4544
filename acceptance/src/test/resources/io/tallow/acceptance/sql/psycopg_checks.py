"""Checks what psycopg 2 or 3 sees. Arguments: the driver's module, and a database's URL."""
import importlib
import io
import sys
from datetime import datetime, timedelta, timezone
from typing import Any

driver = importlib.import_module(sys.argv[1])
connection = driver.connect(sys.argv[2])
cursor = connection.cursor()
EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
INSERT = "INSERT INTO turbines (time, turbine, power) VALUES (%s, 't02', %s)"


def rows(sql: str, *arguments: object) -> Any:
    cursor.execute(sql, arguments)
    return cursor.fetchall()


def expect(actual: object, expected: object) -> None:
    assert actual == expected, f"expected {expected!r}, got {actual!r}"


def expect_error(state: str, action: Any, *arguments: object) -> None:
    try:
        action(*arguments)
    except driver.Error as error:
        expect(error.diag.sqlstate, state)
    else:
        raise AssertionError(f"expected {state} from {arguments}")


[(time, farm, turbine, power)] = rows("SELECT time, farm, turbine, power FROM turbines")
expect((farm, turbine, power), ("marge", "t01", 817.6))
# psycopg 3 prepares a statement at its sixth run.
for _ in range(8):
    expect(rows("SELECT time, power FROM turbines WHERE time = %s", time), [(time, 817.6)])
expect(rows("SELECT time FROM fine ORDER BY time"), [(EPOCH - timedelta(microseconds=1),), (EPOCH,)])
connection.rollback()

expect_error("22P02", cursor.execute, INSERT, (time, "calm"))
expect_error("25P02", cursor.execute, "TRUNCATE turbines")
cursor.execute("COMMIT")
expect(cursor.statusmessage, "ROLLBACK")
connection.rollback()

cursor.executemany(INSERT, [(time + timedelta(seconds=second), 1.5) for second in range(50)])
expect(cursor.rowcount, 50)
connection.commit()

expect(rows("SELECT relname, relnatts FROM pg_class WHERE relkind = 'r' AND relnamespace = %s::regnamespace"
            " ORDER BY 1", "public"), [("fine", 2), ("turbines", 4)])
expect(rows("SELECT max(time) - min(time) FROM turbines"), [(timedelta(seconds=49),)])
with connection.cursor("on_server") as named:
    named.execute("SELECT generate_series(1, %s)", (5000,))
    named.scroll(2)
    expect(named.fetchmany(2), [(3,), (4,)])
    expect(len(list(named)), 4996)
cursor.execute("CREATE TABLE assets (turbine TEXT PRIMARY KEY, rated FLOAT8)")
if sys.argv[1] == "psycopg":
    with cursor.copy("COPY assets FROM STDIN") as copy:
        copy.write_row(("t\t01", 2050))
    with cursor.copy("COPY assets TO STDOUT (FORMAT BINARY)") as copy:
        copy.set_types(["text", "float8"])
        expect(list(copy.rows()), [("t\t01", 2050)])
else:
    cursor.copy_from(io.StringIO("t\\t01\t2050\n"), "assets")
expect(rows("SELECT * FROM assets"), [("t\t01", 2050)])
connection.commit()

if sys.argv[1] == "psycopg":
    binary = connection.cursor(binary=True)
    expect(binary.execute("SELECT time FROM fine ORDER BY 1").fetchall(), rows("SELECT time FROM fine ORDER BY 1"))
    try:
        with connection.transaction():
            cursor.executemany(INSERT, [(EPOCH, "1"), (EPOCH, "calm")])
    except driver.DataError:
        pass
    connection.rollback()
    connection.read_only = True
else:
    connection.readonly = True
expect_error("25006", cursor.execute, "DROP TABLE turbines")
connection.rollback()
expect(rows("SELECT count(*) FROM turbines"), [(51,)])
print("all checks passed")
