#!/usr/bin/env python3
"""A lone host starts a year ahead. After a DELETE, a view gets a longer TTL. It stays empty once the clock is mended.

--control leaves the view's TTL alone."""

import glob
import os
import time

from rig_upkeep import CONTROL, Server, path, run


def set_clock(offset):
    with open(path("next"), "w") as file:
        file.write(offset + "\n")
    os.rename(path("next"), path("clock"))


def scenario():
    set_clock("+0")
    faked = dict(
        LD_PRELOAD=glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
        FAKETIME_TIMESTAMP_FILE=path("clock"),
        FAKETIME_CACHE_DURATION="1",
        FAKETIME_DONT_FAKE_MONOTONIC="1",
        FAKETIME_FORCE_MONOTONIC_FIX="0",
        NO_FAKE_STAT="1",
    )
    server = Server("lone", env=faked)
    server.must("/sql", "CREATE DATABASE d")
    server.sql("ALTER DATABASE d SET (undrop_window = '15 seconds')")
    server.sql("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, n BIGINT, PRIMARY KEY (k, time)) WITH (ttl = '30 days')")
    server.sql("INSERT INTO t SELECT now() - g * INTERVAL '1 day', 'a', g FROM generate_series(1, 20) g")
    server.sql(
        "CREATE MATERIALIZED VIEW v WITH (ttl = '90 days') AS "
        "SELECT date_bin('1 hour', time) AS time, k, sum(n) FROM t GROUP BY 1, 2"
    )
    time.sleep(5)
    server.sql("ALTER TABLE t SET (ttl = '252 hours')")
    time.sleep(17)
    server.must("/admin/compact?db=d&table=t")
    assert server.sql("SELECT count(*) FROM v") == [[20]]
    server.stop()
    set_clock("+365d")
    server.start()
    time.sleep(17)
    server.sql("DELETE FROM t WHERE n = 99")
    if not CONTROL:
        server.sql("ALTER MATERIALIZED VIEW v SET (ttl = '120 days')")
    set_clock("+0")
    time.sleep(10)
    mended = server.sql("SELECT count(*) FROM v")[0][0]
    server.start()
    time.sleep(20)
    rows, buckets = (server.sql("SELECT count(*) FROM " + name)[0][0] for name in "tv")
    return (mended, buckets) != (20, 20), (
        f"of 20 live buckets, {mended} show once the clock is mended, and {buckets} after a restart; "
        f"the table has {rows} of its 10 live rows"
    )


run(scenario)
