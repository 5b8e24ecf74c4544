#!/usr/bin/env python3
"""A transaction alters a table and deletes all its rows. UNDROP does not bring back the buckets of expired rows.

--control leaves the table unaltered."""

import time

from rig_procedures import CONTROL, run


def scenario(rig):
    rig.serve()
    link = rig.postgres()
    link.must(
        "CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power INT8, PRIMARY KEY (turbine, time)) "
        "WITH (ttl = '20 seconds')",
        "CREATE MATERIALIZED VIEW totals WITH (ttl = 'none') AS "
        "SELECT date_bin('1 second', time) AS time, turbine, sum(power) FROM fleet GROUP BY 1, 2",
        "INSERT INTO fleet VALUES (now(), 't01', 800)",
    )
    time.sleep(25)
    link.must("INSERT INTO fleet VALUES (now(), 't01', 810)")
    link.must("BEGIN", *([] if CONTROL else ["ALTER TABLE fleet ADD wind INT8"]), "DELETE FROM fleet", "COMMIT")
    error = link.query("UNDROP TABLE fleet")[1]
    buckets = rig.sql("SELECT count(*) FROM totals")[0][0]
    return buckets != 2, f"UNDROP's error is {error}, and the view has {buckets} of its 2 buckets"


run(scenario)
