#!/usr/bin/python3
"""A slow materialized view does not fill while its table gets regular UPDATEs.

Trigger: a view with one slow bucket, and every 2 s an UPDATE of one row in another bucket.
Right result: the view fills.
--control leaves the UPDATEs out.
"""

import time

from rig_upkeep import CONTROL, Server, run


def scenario():
    server = Server("server")
    server.sql("CREATE DATABASE d")
    server.sql("CREATE TABLE g (time TIMESTAMPTZ, k TEXT, v FLOAT8, PRIMARY KEY (k, time)) WITH (regions = 1)")
    server.sql(
        "INSERT INTO g SELECT TIMESTAMPTZ '2025-01-01' + n * INTERVAL '1 second', 'k' || n % 60, n "
        "FROM generate_series(1, 1200) AS n"
    )
    server.write(f"g,k=live v=1 {int(time.time())}")
    server.must("/admin/flush?db=d")
    server.sql(
        "CREATE MATERIALIZED VIEW h AS SELECT date_bin('1 hour', time) AS t, k, "
        "count(*) FILTER (WHERE ln(v::numeric(1000, 900) + 1) > 0) FROM g GROUP BY 1, 2"
    )
    time.sleep(5)
    began = time.time()
    while (filled := server.sql("SELECT filled FROM system.rollups")[0][0]) < 1 and time.time() < began + 75:
        if not CONTROL:
            server.send("/sql?db=d", "UPDATE g SET v = v + 1 WHERE k = 'live'", timeout=30)
        time.sleep(2)
    return filled < 1, f"after {time.time() - began:.0f} s the view is filled to {filled}"


run(scenario)
