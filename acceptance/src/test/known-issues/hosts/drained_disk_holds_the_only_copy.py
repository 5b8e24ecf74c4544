#!/usr/bin/python3
"""`tallow nodes list` calls a disk node `drained` while it still has the only copy of its regions.

Trigger: one copy, two disk nodes. One is drained, and is switched off a second after the list says `drained`.
Right result: every row is readable without it. (repair-rate is low, so that a few MB stand for a real disk.)
--control also waits for the drain's procedure to end.
"""

import json
import time

from rig_hosts import CONTROL, run, until


def prepare(cluster):
    cluster.options = ["--copies=1", "--repair-rate=1m"]
    for name in ("gateway-1", "coordinator-1", "coordinator-2", "coordinator-3", "storage-1", "disk-1"):
        cluster.add(name, "host-1", heap="400m")
    cluster.up()
    cluster.sql(
        "CREATE TABLE t (k TEXT, time TIMESTAMPTZ, v DOUBLE PRECISION, w DOUBLE PRECISION, PRIMARY KEY (k, "
        "time)) WITH (regions = 24)"
    )
    cluster.sql(
        "INSERT INTO t SELECT 'k' || i % 1000, TIMESTAMPTZ '2020-01-01' + i * INTERVAL '1 second', random(), "
        "random() FROM generate_series(1, 1500000) g(i)"
    )
    cluster.must("/admin/flush?db=d")
    cluster.start(cluster.add("disk-2", "host-2"))
    cluster.await_all_up()
    return json.loads(cluster.send("/admin/nodes/drain?node=disk-1&wait=0")[1])["id"]


def scenario(cluster):
    drain = prepare(cluster)
    until(lambda: cluster.states()["disk-1"] == "drained", 120, "the drain")
    if CONTROL:
        until(
            lambda: cluster.sql(f"SELECT state FROM system.procedures WHERE id = {drain}") == [["succeeded"]],
            120,
            "the drain",
        )
    time.sleep(1)
    nodes = cluster.sql("SELECT node, state, regions, missing_copies FROM system.nodes WHERE role = 'disk'")
    cluster.kill("disk-1")
    time.sleep(5)
    cluster.kill("storage-1")  # Its cache would hide the loss.
    cluster.start("storage-1")
    reply = cluster.retry("/sql?db=d", "SELECT count(*) FROM t WHERE v + w >= 0", wait=30)
    return "1500000" not in reply[1], f"the list said {nodes}; without disk-1 the table gives {reply}"


if __name__ == "__main__":
    run(scenario)
