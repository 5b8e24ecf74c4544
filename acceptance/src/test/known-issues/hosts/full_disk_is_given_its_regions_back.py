#!/usr/bin/python3
"""After one disk has filled, the balancer gives it its regions back. It stays `catching_up`, and often so do all the
others.

Trigger: four hosts with default settings. One disk falls just under 256 MB free, and the other three have gigabytes.
Its copies move
to those, which frees a little of it.

Right: the copies stay on disks with room. "A third copy goes to a disk node with twice as much free"
(docs/durability.md), and
"within 60 s of the last fault, every node is `up`" (docs/guarantees.md). The full one may stay `unhealthy`.

Control: that disk keeps 2 GB free.
"""

import time

from rig_hosts import CONTROL, MB, own_mounts, run

ROOMY = ("disk-1", "disk-2", "disk-3")


def scenario(cluster):
    cluster.add_hosts(4)
    for disk in (*ROOMY, "disk-4"):
        cluster.mount(disk, 5000)
    cluster.up()
    cluster.sql(
        "CREATE TABLE t (k TEXT, time TIMESTAMPTZ, v DOUBLE PRECISION, w DOUBLE PRECISION, PRIMARY KEY (k, "
        "time)) WITH (regions = 24)"
    )
    cluster.sql(
        "INSERT INTO t SELECT 'k' || i % 1000, TIMESTAMPTZ '2020-01-01' + i * INTERVAL '1 second', random(), "
        "random() FROM generate_series(1, 2000000) g(i)"
    )
    cluster.must("/admin/flush?db=d")
    time.sleep(5)
    cluster.await_all_up()
    cluster.leave_free(2000 if CONTROL else 250, "disk-4")
    time.sleep(60)
    looks = []
    for _ in range(30):
        looks.append("catching_up" in cluster.states().values())
        time.sleep(2)
    ready = [cluster.send("/ready", method="GET", port=cluster.nodes[disk]["port"])[0] for disk in ROOMY]
    [[placed]] = cluster.sql("SELECT count(*) FROM system.regions WHERE disks LIKE '%disk-4%'")
    nodes = cluster.sql("SELECT node, state, missing_copies FROM system.nodes WHERE role = 'disk'")
    print("batches of moves:", cluster.sql("SELECT count(*) FROM system.procedures WHERE type = 'restore_copies'"))
    return (
        sum(looks) > 5,
        f"a node was catching up in {sum(looks)} of 30 looks; after 2 minutes disk-4 has "
        f"{cluster.free('disk-4') // MB} MB free and {placed} regions; the others' /ready: {ready}; {nodes}",
    )


own_mounts()
run(scenario)
