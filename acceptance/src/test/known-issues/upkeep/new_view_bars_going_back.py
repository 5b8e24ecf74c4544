#!/usr/bin/python3
"""Before version 5 is on, the new release stores a view that 0.4.0 cannot read.

Trigger: an upgraded server at version 4 makes a view with integral(), and then goes back to 0.4.0. It needs TALLOW_V4.
Right result: the view is refused, as one with sind() is, or else 0.4.0 reads it.
--control uses sum().
"""

import time

from rig_upkeep import CONTROL, TALLOW, Server, release, run


def scenario():
    server = Server("server", tallow=release(4))
    time.sleep(3)
    server.sql("CREATE DATABASE d")
    server.write("t,k=a v=1 1700000000\nt,k=a v=2 1700000060")
    server.start(TALLOW)
    made = server.retry(
        "/sql?db=d",
        f"CREATE VIEW energy AS SELECT k, {'sum(v)' if CONTROL else 'integral(v, time)'} AS e FROM t GROUP BY k",
    )
    if made[0] == 400:
        return False, f"the view was refused: {made[1]}"
    before = server.sql("SELECT * FROM energy")
    server.start(release(4))
    after = server.retry("/sql?db=d", "SELECT * FROM energy")
    columns = server.retry("/sql?db=d", "SELECT table_name, column_name FROM information_schema.columns")
    return after[
        0
    ] != 200, f"the view gave {before}; back on 0.4.0 it gives {after}, and information_schema.columns {columns}"


run(scenario)
