#!/usr/bin/python3
"""A CSV or Parquet export imports again with the column's default in place of each NULL.

Trigger: a table with a time has a field with a DEFAULT, and some rows hold NULL there. It is exported as CSV or
Parquet, as constraints.md advises for this very case, and imported into an empty table of the same definition.
Right: the same rows, NULLs included (import-export.md: "bit for bit").
The control declares no default.
"""

from rig_connectors import main


def check(server, control):
    columns = (
        f"(time TIMESTAMPTZ, turbine TEXT, power DOUBLE PRECISION, quality BIGINT {'' if control else 'DEFAULT 192'},"
        " PRIMARY KEY (turbine, time))"
    )
    server.sql("CREATE TABLE readings " + columns)
    server.sql("INSERT INTO readings VALUES ('2027-01-01', 't01', 817.6, NULL), ('2027-01-02', 't01', 790.2, 24)")
    wanted = server.sql("SELECT power, quality FROM readings ORDER BY time")
    wrong = []
    for kind in ("csv", "parquet"):
        server.sql(f"CREATE TABLE from_{kind} " + columns)
        server.must_run("export", "readings." + kind, "--table", "readings")
        server.must_run("import", "readings." + kind, "--table", "from_" + kind)
        got = server.sql(f"SELECT power, quality FROM from_{kind} ORDER BY time")
        if got != wanted:
            wrong.append(f"{kind} gave {got}")
    return wrong, f"exported {wanted}; " + ("; ".join(wrong) or "both formats gave the same")


main(check)
