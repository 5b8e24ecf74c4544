#!/usr/bin/python3
"""A TTL is shortened by mistake and restored within undrop_window. In between, an UPDATE without a condition
converts a unit.

Right result: the UPDATE is refused, or every row that is visible afterwards has been converted (corrections.md). The
control keeps the TTL.
"""

from rig_review import CONTROL, run


def scenario(rig):
    rig.serve()
    rig.sql(
        "CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power BIGINT, PRIMARY KEY (turbine, time)) WITH "
        "(ttl = '500 days')"
    )
    rig.sql("INSERT INTO fleet SELECT now() - n * INTERVAL '1 day', 't01', 1 FROM generate_series(1, 100) n")
    if not CONTROL:
        rig.sql("ALTER TABLE fleet SET (ttl = '5 days')")
    status = rig.keyed("UPDATE fleet SET power = power * 1000", "to-watts")[0]
    rig.sql("ALTER TABLE fleet SET (ttl = '500 days')")
    [[missed]] = rig.sql("SELECT count(*) FROM fleet WHERE power = 1")
    return status == 200 and missed > 0, f"the UPDATE got {status}, and {missed} of 100 rows have the old value"


run(scenario)
