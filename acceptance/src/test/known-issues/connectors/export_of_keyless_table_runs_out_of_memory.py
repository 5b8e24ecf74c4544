#!/usr/bin/python3
"""`tallow export` reads a table without a key in one piece, so its memory grows with the table until it dies.

Trigger: a CSV export of a table that CREATE TABLE AS has made. With a heap of 256 MB, 1.5 million short rows suffice.
Right: the export succeeds (import-export.md: "their memory does not grow with the data").
The control exports the same rows from a table with a key, with the same heap.
"""

from rig_connectors import main


def check(server, control):
    server.sql(
        "CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power DOUBLE PRECISION, PRIMARY KEY (turbine, time))"
    )
    for turbine in range(15):
        server.sql(
            f"INSERT INTO fleet SELECT TIMESTAMPTZ '2027-01-01' + i * INTERVAL '1 s', 't{turbine}', i"
            " FROM generate_series(1, 100000) i"
        )
    server.sql("CREATE TABLE kept AS SELECT * FROM fleet")
    code, printed = server.run(
        "export", "out.csv", "--table", "fleet" if control else "kept", env={"TALLOW_JAVA_OPTIONS": "-Xmx256m"}
    )
    rows = sum(1 for _ in open(server.path("out.csv"))) - 1 if code == 0 else 0
    return rows != 1500000, f"exit code {code}, {rows} rows: {printed[-150:]}"


main(check)
