#!/usr/bin/python3
"""After a restart, an UPDATE fails on a row that has expired in the ordinary way, and that no query shows.

Trigger: a row with v = 0 expires. The server restarts. UPDATE t SET w = 100 / v. No TTL or clock was changed.
Right result: the UPDATE succeeds, as SELECT 100 / v does.
--control leaves the restart out.
"""

import time

from rig_upkeep import CONTROL, Server, run


def scenario():
    server = Server("server")
    server.sql("CREATE DATABASE d")
    server.sql("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, v INT, w INT, PRIMARY KEY (k, time)) WITH (ttl = '1 day')")
    server.sql("INSERT INTO t (time, k, v) VALUES (now() - INTERVAL '86395 seconds', 'a', 0), (now(), 'a', 5)")
    server.must("/admin/flush?db=d")
    time.sleep(8)
    if not CONTROL:
        server.start()
    seen = server.sql("SELECT 100 / v FROM t")
    reply = server.retry("/sql?db=d", "UPDATE t SET w = 100 / v")
    return reply[0] != 200, f"SELECT 100 / v gives {seen}; the UPDATE gives {reply}"


run(scenario)
