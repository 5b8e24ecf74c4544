#!/usr/bin/python3
"""After `accept-loss`, a field shows the reserved value that stands for NULL, as if somebody had written it.

Trigger: the lost history gives a field its first default, and then updates it to NULL, all on 0.5.0.
Right result: the table "may lack rows, or have earlier values", but has no value that nobody wrote.
--control runs the new release throughout.
"""

import os
import shutil
import signal

from rig_upkeep import CONTROL, TALLOW, Server, path, release, run

DEFAULTS = "ALTER TABLE t ALTER quality SET DEFAULT 192, ALTER note SET DEFAULT 'none'"


def scenario():
    server = Server("server", tallow=TALLOW if CONTROL else release(5))
    server.sql("CREATE DATABASE d")
    server.sql("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, quality BIGINT, note TEXT, PRIMARY KEY (k, time))")
    server.sql("INSERT INTO t VALUES ('2027-01-01', 'a', 1, 'good')")
    folder = os.path.join(server.dir, "coordinator")
    server.process.send_signal(signal.SIGSTOP)
    shutil.copytree(folder, path("old"))
    server.process.send_signal(signal.SIGCONT)
    server.sql(DEFAULTS)
    server.sql("UPDATE t SET quality = NULL, note = NULL")
    server.stop()
    shutil.rmtree(folder)
    shutil.copytree(path("old"), folder)
    open(os.path.join(folder, "accept-loss"), "w").close()
    server.start(TALLOW)
    rows = server.sql("SELECT k, quality, note FROM t ORDER BY k")
    invented = [row for row in rows if row not in (["a", 1, "good"], ["a", None, None])]
    return bool(invented), f"after accept-loss the table has {rows}"


run(scenario)
