#!/usr/bin/python3
"""When a region's disks fill, it is given three others that have no room for it. Its rows then cannot be read,
though no node has failed.

Trigger: six hosts with default settings, whose disks are all nearly full. A region holds 600 MB. Its three disks
fall to 250 MB free,
while the other three have 270 MB.

Right: "If too few disk nodes have room, writes get a 503 and queries go on" (docs/durability.md).

Control: all six disks fall to 250 MB free, so there is nowhere to move.
"""

import base64
import json
import os
import time

from rig_hosts import CONTROL, MB, own_mounts, run

DISKS = [f"disk-{n}" for n in range(1, 7)]
QUERY = "SELECT count(*), sum(length(s)) FROM t"


def scenario(cluster):
    cluster.add_hosts(6)
    for n in range(2, 7):  # With one storage node, the fast load does not split the region.
        del cluster.nodes[f"storage-{n}"]
    for disk in DISKS:
        cluster.mount(disk, 2000)
    cluster.up()
    cluster.sql("CREATE TABLE t (k TEXT, time TIMESTAMPTZ, s TEXT, PRIMARY KEY (k, time)) WITH (regions = 1)")
    for second in range(400):
        cluster.write(
            "".join(f't,k=k{k} s="{base64.b64encode(os.urandom(3000)).decode()}" {second}\n' for k in range(500))
        )
    cluster.must("/admin/flush?db=d")
    time.sleep(40)  # The logs are trimmed, and compactions end.
    right = cluster.sql(QUERY)
    [[before]] = cluster.sql("SELECT disks FROM system.regions")
    holders = before.split(",")
    cluster.leave_free(250 if CONTROL else 270, *(disk for disk in DISKS if disk not in holders))
    time.sleep(3)
    cluster.leave_free(250, *holders)
    time.sleep(40)
    code, body = cluster.retry("/sql?db=d", QUERY, wait=60)
    [[after]] = cluster.sql("SELECT disks FROM system.regions")
    print({disk: f"{cluster.used(disk) // MB} MB used, {cluster.free(disk) // MB} free" for disk in DISKS})
    faulty = code != 200 or json.loads(body)["rows"] != right
    return faulty, f"the region was on {before} and is now on {after}; its query gets {code} {body.strip()[-200:]}"


own_mounts()
run(scenario)
