#!/usr/bin/python3
"""A statement of under 1 KB, from any token, stalls the gateway's main thread and then runs it out of memory.

Trigger: 29 nested BETWEENs, which is within the limit on nesting, in an unused WINDOW, in the condition of an
upsert, an UPDATE or
a DELETE, or in a DEFAULT. In a SELECT's WHERE the same expression is refused at once as too large.
Right: each statement runs or is refused, and the gateway lives. The script starts the gateway again after each death.
--control nests 5.
"""

import time

from rig_guards import run


def scenario(cluster, control):
    admin = cluster.tenant("north")
    reader, collector = cluster.token("dashboard", "north", "read"), cluster.token("collector", "north", "write")
    cluster.sql("CREATE TABLE assets (k TEXT PRIMARY KEY, v DOUBLE PRECISION)")
    nested = "true"
    for _ in range(5 if control else 29):
        nested = f"({nested}) BETWEEN false AND true"
    deadly = []
    for name, token, text in [
        ("WINDOW with a read token", reader, f"SELECT 1 FROM assets WINDOW w AS (ORDER BY {nested})"),
        (
            "upsert with a write token",
            collector,
            f"INSERT INTO assets VALUES ('a', 1) ON CONFLICT (k) DO UPDATE SET v = 2 WHERE {nested}",
        ),
        ("DEFAULT with an admin token", admin, f"CREATE TABLE other (b BOOLEAN DEFAULT ({nested}))"),
    ]:
        status, _ = cluster.attempt(text, token=token, timeout=50)
        time.sleep(2)
        if cluster.dead() or status == 0:
            deadly.append(name)
            cluster.kill("gateway")
            cluster.up()
            time.sleep(3)
    print(*cluster.logged("MemoryError"), sep="\n")
    return bool(deadly), f"{len(deadly)} of 3 statements ended or hung the gateway: {deadly}"


run(scenario)
