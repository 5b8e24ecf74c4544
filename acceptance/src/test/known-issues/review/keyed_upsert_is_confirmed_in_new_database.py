#!/usr/bin/python3
"""A set-up job inserts a row with ON CONFLICT DO NOTHING under an Idempotency-Key. The database is dropped, and the
job runs again.

Right result: a 409 (http.md, An INSERT under a key), or the row. It must not get a 200 without the row. The control
is a plain INSERT.
"""

from rig_review import CONTROL, run


def scenario(rig):
    rig.serve()
    insert = "INSERT INTO assets SELECT 't01', 1500" + ("" if CONTROL else " ON CONFLICT DO NOTHING")
    for _ in range(2):
        rig.sql("DROP DATABASE d")
        rig.sql("CREATE DATABASE d")
        rig.sql("CREATE TABLE assets (turbine TEXT PRIMARY KEY, limit_kw BIGINT)")
        status = rig.keyed(insert, "seed-1")[0]
    [[rows]] = rig.sql("SELECT count(*) FROM assets")
    return status == 200 and rows == 0, f"the second INSERT got {status}, and the table has {rows} rows"


run(scenario)
