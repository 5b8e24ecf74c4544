#!/usr/bin/python3
"""A CSV file from `tallow export --query` imports again to other values.

Trigger: --query, with a NaN, an empty text, or a text with spaces around it. The gateway writes this file, and not by
the rules under "Importing an export" in import-export.md.
Right: the same rows.
The control exports the same rows with --table.
"""

from rig_connectors import main


def check(server, control):
    for table in ("fleet", "again"):
        server.sql(
            f"CREATE TABLE {table} (time TIMESTAMPTZ, turbine TEXT, power DOUBLE PRECISION, note TEXT,"
            " PRIMARY KEY (turbine, time))"
        )
    server.sql("INSERT INTO fleet VALUES ('2027-01-01', 't01', 'NaN', ''), ('2027-01-02', 't01 ', 1.5, '  indented')")
    server.must_run("export", "fleet.csv", *(["--table", "fleet"] if control else ["--query", "SELECT * FROM fleet"]))
    server.must_run("import", "fleet.csv", "--table", "again")
    wanted, got = (
        server.sql(f"SELECT turbine, power, note FROM {table} ORDER BY time") for table in ("fleet", "again")
    )
    return got != wanted, f"exported {wanted}, imported {got}"


main(check)
