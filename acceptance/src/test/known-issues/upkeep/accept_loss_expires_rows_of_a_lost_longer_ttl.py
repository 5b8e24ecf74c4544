#!/usr/bin/env python3
"""A table's TTL is raised, and that change is then lost with the coordinators' folder. After `accept-loss`, the rows
that only the longer TTL kept have expired for good, though they are older than the folder and still on the disks.
Raising the TTL again at once does not bring them back.

With --control, the older folder has the longer TTL."""

import shutil
import time

from rig_upkeep import CONTROL, Server, path, run

RAISE = "ALTER TABLE t SET (ttl = '1 year')"


def scenario():
    server = Server("server")
    folder = server.dir + "/coordinator"
    server.must("/sql", "CREATE DATABASE d")
    server.sql("CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, n BIGINT) WITH (ttl = '1 hour')")
    server.sql("INSERT INTO t VALUES (now() - INTERVAL '3570 seconds', 1)")
    expired_at = time.time() + 32
    server.must("/admin/flush?db=d")
    if CONTROL:
        server.sql(RAISE)
    server.stop()
    shutil.copytree(folder, path("older"))

    server.start()
    server.sql(RAISE)
    time.sleep(max(0, expired_at - time.time()))
    server.sql("INSERT INTO t VALUES (now(), 2)")
    server.must("/admin/flush?db=d")
    assert server.sql("SELECT count(*) FROM t") == [[2]], "the raise came too late"

    server.stop()
    shutil.rmtree(folder)
    shutil.copytree(path("older"), folder)
    open(folder + "/accept-loss", "w").close()
    server.start()
    time.sleep(3)
    server.sql(RAISE)
    rows = server.sql("SELECT n FROM t ORDER BY n")
    return [1] not in rows, f"after the loss and a second raise, the table has {rows}"


run(scenario)
