#!/usr/bin/python3
"""`accept-loss` undoes a DELETE in a region whose newest manifest 0.5.0 wrote.

Trigger: on 0.5.0, the coordinator's folder is copied, and a row is then deleted. The server is upgraded, and goes on
from the copy.
Right result: the region "takes the newest flush on the disks, and what is left of its log after that flush".
--control runs the release that is tested from the start.
"""

import os
import shutil
import signal

from rig_upkeep import CONTROL, TALLOW, Server, path, release, run


def scenario():
    server = Server("server", tallow=TALLOW if CONTROL else release(5))
    server.sql("CREATE DATABASE d")
    server.write("t,k=deleted v=1 1700000000\nt,k=kept v=1 1700000000")
    folder = os.path.join(server.dir, "coordinator")
    server.process.send_signal(signal.SIGSTOP)
    shutil.copytree(folder, path("old"))
    server.process.send_signal(signal.SIGCONT)
    server.sql("DELETE FROM t WHERE k = 'deleted'")
    before = server.sql("SELECT k, v FROM t ORDER BY k")
    server.stop()
    shutil.rmtree(folder)
    shutil.copytree(path("old"), folder)
    open(os.path.join(folder, "accept-loss"), "w").close()
    server.start(TALLOW)
    after = server.sql("SELECT k, v FROM t ORDER BY k")
    return after != before, f"the table had {before}; after accept-loss it has {after}"


run(scenario)
