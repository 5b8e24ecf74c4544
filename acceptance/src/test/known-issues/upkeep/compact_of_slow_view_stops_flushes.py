#!/usr/bin/python3
"""A slow materialized view still keeps its region from flushing, even after its drop, if /admin/compact runs its step.

Trigger: a view that takes milliseconds a row, and one request to compact, whose client gives up. The view is dropped.
Right result: the region flushes.
--control leaves the request to compact out.
"""

import time

from rig_upkeep import CONTROL, Server, run


def scenario():
    server = Server("server")
    server.sql("CREATE DATABASE d")
    server.sql("CREATE TABLE g (time TIMESTAMPTZ, k TEXT, v FLOAT8, PRIMARY KEY (k, time)) WITH (regions = 1)")
    server.sql(
        "INSERT INTO g SELECT TIMESTAMPTZ '2025-01-01' + n * INTERVAL '1 second', 'k' || n % 60, n "
        "FROM generate_series(1, 100000) AS n"
    )
    server.must("/admin/flush?db=d")
    server.sql(
        "CREATE MATERIALIZED VIEW h AS SELECT date_bin('1 hour', time) AS t, k, "
        "count(*) FILTER (WHERE ln(v::numeric(1000, 900) + 1) > 0) FROM g GROUP BY 1, 2"
    )
    time.sleep(4)
    if not CONTROL:
        server.send("/admin/compact?db=d", timeout=6)
    dropped = server.retry("/sql?db=d", "DROP MATERIALIZED VIEW h", 20)
    server.write("g,k=a v=1 1700000000")
    flushed = server.send("/admin/flush?db=d", timeout=40)
    return flushed[0] != 200, f"the drop got {dropped[0]}; within 40 s the flush got {flushed}"


run(scenario)
