#!/usr/bin/python3
"""While one storage node still runs 0.5.0, a view whose TTL is raised shows totals of only some regions.

Trigger: a rolling upgrade from 0.5.0 has one storage node left. A view's TTL is raised. It needs TALLOW_V5.
Right result: each day that the view shows has its whole count. Days may be absent, as in 0.5.0.
--control upgrades the last storage node first.
"""

import time

from rig_upkeep import CONTROL, TALLOW, Cluster, release, run


def scenario():
    cluster = Cluster("cluster", 0, "--coordinators=1", "--storage=2", "--disk=1", "--copies=1", tallow=release(5))
    now = int(time.time())
    cluster.sql("CREATE DATABASE d")
    cluster.sql("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, v FLOAT8, PRIMARY KEY (k, time)) WITH (regions = 4)")
    cluster.write("\n".join(f"t,k=k{k} v=1 {now - day * 86400}" for k in range(40) for day in range(30)))
    cluster.sql(
        "CREATE MATERIALIZED VIEW days WITH (ttl = '10 days') AS "
        "SELECT date_bin('1 day', time) AS day, count(*) AS n FROM t GROUP BY 1"
    )
    cluster.must("/admin/compact?db=d")
    for name in cluster.nodes():
        if CONTROL or name != "storage-2":
            cluster.do("cluster", "restart", name, "--dir", cluster.dir, tallow=TALLOW)
    for number, (region,) in enumerate(cluster.sql("SELECT region_id FROM system.regions WHERE table_name = 't'")):
        cluster.retry(f"/admin/regions/move?region={region}&node=storage-{1 + number % 2}")
    time.sleep(3)
    cluster.retry("/sql?db=d", "ALTER MATERIALIZED VIEW days SET (ttl = '100 days')")
    counts = [n for (n,) in cluster.sql("SELECT n FROM days ORDER BY day")]
    return set(counts) != {40}, f"each day has 40 rows; the view gives {counts}"


run(scenario)
