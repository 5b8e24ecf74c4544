#!/usr/bin/env python3
"""A lone host starts a year ahead, and a DELETE passes over its rows. A view made AFTER the mending stays empty.

--control leaves the DELETE out."""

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
    view = "CREATE MATERIALIZED VIEW %s AS SELECT date_bin('1 hour', time) AS time, k, sum(n) FROM t GROUP BY 1, 2"
    server.sql(view % "earlier")
    server.must("/admin/compact?db=d&table=t")
    server.stop()
    set_clock("+365d")
    server.start()
    time.sleep(17)
    if not CONTROL:
        server.sql("DELETE FROM t WHERE n = 99")
    set_clock("+0")
    time.sleep(6)
    server.sql(view % "v")
    server.start()
    time.sleep(20)
    rows, buckets = (server.sql("SELECT count(*) FROM " + name)[0][0] for name in "tv")
    return buckets != 20, f"after a restart the table has {rows} of 20 rows, and the new view {buckets} buckets"


run(scenario)
