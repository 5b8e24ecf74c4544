#!/usr/bin/python3
"""The coordinators are killed. A client then sends an INSERT into a table with a serial column, and an UPDATE and a
DELETE of a
table without a time column, one after the other. Each of them needs a lock.

Right: each gets its 503 within 4 s (docs/guarantees.md, Replies). The script allows 5.5 s.
The control sends statements that need the coordinators too, but no lock.
"""

import signal
import time

from rig_history import CONTROL, run


def scenario(rig):
    rig.cluster()
    rig.sql("CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT)")
    rig.sql("CREATE TABLE assets (turbine TEXT PRIMARY KEY, kw BIGINT)")
    rig.sql("INSERT INTO assets VALUES ('t01', 1)")
    rig.must("/write?db=d", "fleet,turbine=t01 kw=1i")
    rig.signal(signal.SIGKILL, "coordinator-1", "coordinator-2", "coordinator-3")
    table = "fleet" if CONTROL else "assets"
    seconds = []
    for text in (
        "ALTER TABLE farms ADD COLUMN x BIGINT" if CONTROL else "INSERT INTO farms (name) VALUES ('marge')",
        f"UPDATE {table} SET kw = 2 WHERE turbine = 't01'",
        f"DELETE FROM {table} WHERE turbine = 't01'",
    ):
        begun = time.monotonic()
        reply = rig.send("/sql?db=d", text)
        seconds.append(round(time.monotonic() - begun, 1))
        print(seconds[-1], "s:", text, reply)
    return max(seconds) > 5.5, f"the replies took {seconds} s"


run(scenario)
