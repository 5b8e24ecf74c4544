#!/usr/bin/python3
"""The idle sessions of a dropped token keep their locks for ever, and no statement can take them away.

Trigger: a session of a write token has added a row to a table with a serial column and has not committed. One of a
read token
holds an advisory lock. Both tokens are dropped, and the sessions stay connected.
Right: "Dropping a token ends its open sessions' rights too", so others can soon write to the table and take the lock.
--control closes the sessions after the drop.
"""

import time

from rig_guards import run


def scenario(cluster, control):
    admin = cluster.tenant("north")
    cluster.sql("CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT)")
    writer = cluster.connect("north", cluster.token("collector", "north", "write"))
    reader = cluster.connect("north", cluster.token("dashboard", "north", "read"))
    writer.execute("BEGIN")
    writer.execute("INSERT INTO farms (name) VALUES ('marge')")
    reader.execute("SELECT pg_advisory_lock(42)")
    cluster.must("/admin/tokens/drop?name=collector")
    cluster.must("/admin/tokens/drop?name=dashboard")
    if control:
        writer.close()
        reader.close()
    other, began = cluster.connect("north", admin), time.time()
    while True:
        status, _ = cluster.attempt("INSERT INTO farms (name) VALUES ('homer')", token=admin)
        locked = other.execute("SELECT pg_try_advisory_lock(42)").fetchone()[0]
        if (status == 200 and locked) or time.time() > began + 40:
            break
        time.sleep(1)
    held = cluster.sql("SELECT token, name FROM system.session_locks WHERE token IN ('collector', 'dashboard')")
    return status != 200 or not locked, (
        f"{time.time() - began:.0f} s after the drops: INSERT got {status}, pg_try_advisory_lock gave {locked}, "
        f"and the dropped tokens held {held}"
    )


run(scenario)
