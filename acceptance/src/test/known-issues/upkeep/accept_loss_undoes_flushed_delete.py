#!/usr/bin/python3
"""accept-loss replays an old log over a newer flush, so deleted rows come back and updated values are undone.

Trigger: a lone coordinator's folder is copied. Rows are written, then some are deleted and others updated, and all
is flushed.
The coordinator goes on from the copy, with accept-loss.
Right result: the table is as its newest flush has it, which is on the disks and undamaged.
--control takes the copy after the DELETE and the UPDATE.
"""

import os
import shutil
import signal
import time

from rig_upkeep import CONTROL, Cluster, path, run


def scenario():
    cluster = Cluster("cluster", 0, "--coordinators=1", "--storage=1", "--disk=1", "--copies=1")
    folder, old = os.path.join(cluster.dir, "nodes", "coordinator-1"), path("old")

    def snapshot():
        cluster.signal(signal.SIGSTOP, "coordinator-1")
        shutil.copytree(folder, old)
        cluster.signal(signal.SIGCONT, "coordinator-1")

    cluster.sql("CREATE DATABASE d")
    time.sleep(2)
    cluster.write("t,k=first v=0 1700000000")
    if not CONTROL:
        snapshot()
    cluster.write("t,k=deleted v=1 1700000000\nt,k=updated v=2 1700000000")
    cluster.sql("DELETE FROM t WHERE k = 'deleted'")
    cluster.sql("UPDATE t SET v = 200 WHERE k = 'updated'")
    cluster.must("/admin/flush?db=d")
    if CONTROL:
        snapshot()
    before = cluster.sql("SELECT k, v FROM t ORDER BY k")
    cluster.do("cluster", "down", "--dir", cluster.dir)
    shutil.rmtree(folder)
    shutil.copytree(old, folder)
    open(os.path.join(folder, "accept-loss"), "w").close()
    cluster.do("cluster", "up", "--dir", cluster.dir, "--memory=4g")
    after = cluster.sql("SELECT k, v FROM t ORDER BY k")
    return after != before, f"the newest flush has {before}; after accept-loss the table has {after}"


run(scenario)
