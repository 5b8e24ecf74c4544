#!/usr/bin/env python3
"""A storage node is dead, and the leader is new. A view's longer TTL then brings no period back.

No node runs 0.5.0. --control leaves the storage node alive."""

import time

from rig_upkeep import CONTROL, PORT, Node, run

OPTIONS = f"--coordinators=127.0.0.1:{PORT + 10}", "--copies=1", "--host=one"


def scenario():
    roles = {10: "coordinator", 20: "disk", 30: "storage", 40: "storage", 0: "gateway"}
    leader, _, _, second, gateway = (Node(f"{role}{port}", port, role, *OPTIONS) for port, role in roles.items())
    gateway.must("/sql", "CREATE DATABASE d")
    while len(gateway.sql("SELECT 1 FROM system.nodes WHERE role = 'storage'")) < 2:
        time.sleep(0.2)
    gateway.sql("ALTER DATABASE d SET (undrop_window = 'none')")
    now = int(time.time()) - 1800
    gateway.write("\n".join(f"fleet,turbine=t power=1 {now - day * 86400}" for day in range(100)))
    gateway.sql(
        "CREATE MATERIALIZED VIEW hourly WITH (ttl = '30 days') AS "
        "SELECT date_bin('1 hour', time) AS time, turbine, avg(power) FROM fleet GROUP BY 1, 2"
    )
    if not CONTROL:
        second.stop()
    leader.start()
    time.sleep(25)
    gateway.sql("ALTER MATERIALIZED VIEW hourly SET (ttl = '10 years')")
    time.sleep(15)
    buckets = gateway.sql("SELECT count(*) FROM hourly")[0][0]
    return buckets != 100, f"the view has {buckets} buckets for the table's 100 days"


run(scenario)
