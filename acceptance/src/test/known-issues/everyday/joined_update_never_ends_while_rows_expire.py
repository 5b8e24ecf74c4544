#!/usr/bin/python3
"""An UPDATE with a join starts again whenever one of its rows expires, so it never ends.

Trigger: nine turbines have sent a row each second to a table with a TTL of 30 days, whose oldest rows are now expiring.
The oldest 90 minutes are corrected by a factor from another table. Nobody else is connected.
Right: the live rows are corrected, as without the join, in well under a second.
Control: the TTL is 31 days, so that no row is expiring.
"""

import time

import psycopg2
from rig_everyday import CONTROL, run


def scenario(rig):
    rig.sql("CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power DOUBLE PRECISION, PRIMARY KEY (turbine, time))")
    rig.sql("CREATE TABLE calibration (turbine TEXT PRIMARY KEY, factor DOUBLE PRECISION)")
    rig.sql("INSERT INTO calibration SELECT 't' || n, 2 FROM generate_series(1, 9) n")
    rig.sql("""INSERT INTO fleet SELECT t + n * INTERVAL '111 ms', 't' || n, 100 FROM generate_series(1, 9) n,
               generate_series(now() - INTERVAL '30 days', now() - INTERVAL '29 days 22 hours 30 minutes', '1
               second') t""")
    rig.sql(f"ALTER TABLE fleet SET (ttl = '{31 if CONTROL else 30} days')")
    rig.sql("SET statement_timeout = '30s'")
    start = time.time()
    try:
        count = rig.sql("UPDATE fleet SET power = power * factor FROM calibration c WHERE c.turbine = fleet.turbine")
    except psycopg2.errors.QueryCanceled:
        tries = rig.value("SELECT count(*) FROM system.procedures WHERE state = 'rolled_back'")
        return True, f"the UPDATE timed out after 30 s, and {tries} tries were rolled back"
    left = rig.value("SELECT count(*) FROM fleet WHERE power <> 200")
    return left > 0, f"updated {count} rows in {time.time() - start:.1f} s, and left {left} wrong"


run(scenario)
