#!/usr/bin/env python3
"""A DELETE erases the history of a turbine that its subquery does not give, because of a row that a TTL hides."""

import time

from rig_procedures import CONTROL, run


def load(rig, shorten=True):
    now = int(time.time()) - 1800
    rig.sql("DROP TABLE IF EXISTS fleet CASCADE")
    faults = {(1, 3): -1, (2, 40): -2}  # By turbine and days ago.
    rig.write("\n".join(
        f"fleet,turbine=t{t} power={faults.get((t, day), 800)} {now - day * 86400}"
        for day in range(100) for t in (1, 2, 3)
    ))
    rig.sql(
        "CREATE MATERIALIZED VIEW hourly AS "
        "SELECT date_bin('1 hour', time) AS time, turbine, avg(power) FROM fleet GROUP BY 1, 2"
    )
    if shorten:
        rig.sql("ALTER TABLE fleet SET (ttl = '30 days')")


def buckets(rig):
    return dict(rig.sql("SELECT turbine, count(*) FROM hourly GROUP BY 1 ORDER BY 1"))


def scenario(rig):
    rig.serve()
    if CONTROL:
        rig.sql("ALTER DATABASE d SET (undrop_window = 'none')")
    load(rig)
    faulty = "SELECT turbine FROM fleet WHERE power < 0"
    assert rig.sql(faulty) == [["t1"]]
    reply = rig.send("/sql?db=d", f"DELETE FROM fleet WHERE turbine IN ({faulty})")
    left = buckets(rig)
    return left.get("t2") != 100, f"the subquery gave only t1; {reply}; of 100 buckets each, the view has {left}"


run(scenario)
