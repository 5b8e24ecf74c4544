#!/usr/bin/python3
"""A German CSV file's 1.817 (thousands) is stored as 1.817 in a NUMERIC column, even with --decimal comma.

Trigger: the existing table's column is NUMERIC. The same cell in a DOUBLE PRECISION column gives 1817.
Right: 1817, or a refusal that stores nothing.
The control declares the column DOUBLE PRECISION.
"""

from rig_connectors import main


def check(server, control):
    kind = "DOUBLE PRECISION" if control else "NUMERIC(12, 3)"
    server.sql(
        f"CREATE TABLE meters (time TIMESTAMPTZ, meter TEXT, kwh {kind}, wind DOUBLE PRECISION, PRIMARY KEY "
        "(meter, time))"
    )
    server.save("meters.csv", "time;meter;kwh;wind\n13.01.2027 10:00;m1;1.817;9,5\n13.01.2027 11:00;m1;950;7,25\n")
    code, printed = server.run("import", "meters.csv", "--table", "meters", "--decimal", "comma", "--zone", "UTC")
    got = [row[0] for row in server.sql("SELECT kwh::float8 FROM meters ORDER BY time")]
    return got != (
        [1817, 950] if code == 0 else []
    ), f"the cells 1.817 and 950 became {got}; the import said: {printed[:200]}"


main(check)
