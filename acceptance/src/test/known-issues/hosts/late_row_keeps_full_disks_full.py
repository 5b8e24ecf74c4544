#!/usr/bin/python3
"""On full disks, a shorter TTL frees nothing of a table with a materialized view if one late row is in memory.

Trigger: a collector sends one old sample just before the disks fill. The operator then follows DiskFilling in
docs/operations.md.
Right result: the files whose rows have all expired go.
--control gives that sample the present time.
"""

import time

from rig_hosts import CONTROL, own_mounts, run, until

DISK = "all/disk"
LOAD = "INSERT INTO t SELECT 'k' || i % 100, {} + i * INTERVAL '10 seconds', random() FROM generate_series(1, {}) g(i)"
VIEW = "CREATE MATERIALIZED VIEW by_{0} AS SELECT date_trunc('{0}', time) AS b, k, count(*) AS n FROM t GROUP BY 1, 2"


def scenario(cluster):
    def size():
        cluster.leave_free(20, DISK)  # What the trimmed logs give back is taken too.
        return until(lambda: cluster.sql("SELECT bytes + 1 FROM system.tables")[0][0], 20, "the table's size")

    cluster.options = ["--flush-age=15s"]  # This only makes upkeep come sooner.
    cluster.mount(DISK, 2000)
    cluster.start(cluster.add("all", "host-1", heap="800m"))
    cluster.sql("CREATE DATABASE IF NOT EXISTS d")
    cluster.sql("CREATE TABLE t (k TEXT, time TIMESTAMPTZ, v FLOAT8, PRIMARY KEY (k, time)) WITH (regions = 1)")
    cluster.sql(LOAD.format("TIMESTAMPTZ '2020-01-01'", 200000))
    cluster.sql(VIEW.format("day"))
    cluster.must("/admin/compact?db=d")
    cluster.write("t,k=k1 v=1" if CONTROL else "t,k=k1 v=1 1577836805")
    size()
    time.sleep(3)
    before = size()
    cluster.sql("ALTER DATABASE d SET (undrop_window = 'none')")
    cluster.sql("ALTER TABLE t SET (ttl = '7 days')")
    freed = until(lambda: size() < before / 2, 60)
    return not freed, f"a file with nearly all rows has expired, and the table went from {before} bytes to {size()}"


own_mounts()
run(scenario)
