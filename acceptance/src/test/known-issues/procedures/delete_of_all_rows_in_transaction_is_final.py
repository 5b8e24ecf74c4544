#!/usr/bin/env python3
"""UNDROP cannot undo a DELETE without a condition that a driver has sent in a transaction."""

from rig_procedures import CONTROL, run


def scenario(rig):
    rig.serve()
    link = rig.postgres()
    link.must(
        "CREATE TABLE assets (turbine TEXT PRIMARY KEY, limit_kw BIGINT)",
        "INSERT INTO assets SELECT 't' || i, 1500 FROM generate_series(1, 100) i",
        "CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power BIGINT, PRIMARY KEY (turbine, time))",
        "INSERT INTO fleet SELECT now(), turbine, 800 FROM assets",
    )
    deletes = ["DELETE FROM assets", "DELETE FROM fleet"]
    link.attempt(*(deletes if CONTROL else ["BEGIN", *deletes, "COMMIT"]))
    found = {
        table: (link.query(f"UNDROP TABLE {table}")[1], rig.sql(f"SELECT count(*) FROM {table}")[0][0])
        for table in ("assets", "fleet")
    }
    return any(rows != 100 for _, rows in found.values()), f"UNDROP's error, and the rows of 100 after it: {found}"


run(scenario)
