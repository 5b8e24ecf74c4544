#!/usr/bin/python3
"""A running cluster with an arbiter is given three rack labels. The loss of the arbiter's rack stops its regions.

Trigger: four hosts are labelled one at a time, with each coordinator in another rack. The arbiter's host is in the
third rack too, which then loses power. The status names that risk, but the arbiter cannot be removed.

Right: writes go on, as they do on three racks without an arbiter.

Control: the same without an arbiter.
"""

import time

from rig_hosts import CONTROL, run, until


def scenario(cluster):
    cluster.add_hosts(4, arbiter=not CONTROL)
    cluster.add("gateway-2", "host-2")
    cluster.up()
    cluster.sql("CREATE TABLE t (k TEXT, time TIMESTAMPTZ, v BIGINT, PRIMARY KEY (k, time)) WITH (regions = 8)")
    lines = "".join(f"t,k=k{k} v={k}i 1\n" for k in range(300))
    cluster.write(lines)
    for host, rack in (("host-1", "r1"), ("host-2", "r2"), ("host-3", "r3"), ("host-4", "r3")):
        cluster.kill(*cluster.on(host))
        for name in cluster.on(host):
            cluster.nodes[name]["rack"] = rack
        cluster.start(*cluster.on(host))
        until(
            lambda: cluster.sql(f"SELECT DISTINCT rack FROM system.nodes WHERE host = '{host}'") == [[rack]],
            60,
            "the label",
        )
        cluster.await_all_up()
        cluster.write(lines)
    time.sleep(55)  # Coordinators that have lately restarted may wait for each other.
    cluster.await_all_up()
    owners = {owner for (owner,) in cluster.sql("SELECT node FROM system.regions")}
    assert owners & {"storage-3", "storage-4"}, "the rack owns no region"
    cluster.kill(*cluster.on("host-3", "host-4"))
    began = time.time()
    code, body = cluster.retry("/write?db=d&precision=s", lines, wait=60)
    if code == 204:
        return time.time() - began > 30, f"every region took a write after {time.time() - began:.1f} s"
    return (
        True,
        "every node was up, but 60 s after the rack's loss a write still gets "
        f"{code} {body}",
    )


run(scenario)
