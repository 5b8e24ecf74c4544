#!/usr/bin/python3
"""Six hosts look healthy while logs have a replica on their writer's own host. Two destroyed hosts then leave
regions without an owner.

Trigger: six hosts with default settings. The disk nodes of hosts 1 and 2 stall a few times, for 2 s each, and are
then on probation for
a while. Every node is `up`, and `tallow cluster status` names no risk. Ten seconds later hosts 5 and 6, which hold
no voter, are destroyed.

Right: "Nothing is lost. Everything serves, unless both held voters" (docs/guarantees.md), or the status names the
risk while it lasts.

Control: no stalls.
"""

import signal
import time

from rig_logs import CONTROL, run


def scenario(cluster):
    cluster.up("--hosts=6", "--disk=6", "--storage=6", memory="5g")
    cluster.sql("CREATE TABLE t (k TEXT, time TIMESTAMPTZ, v BIGINT, PRIMARY KEY (k, time)) WITH (regions = 12)")
    lines = "".join(f"t,k=k{k} v={k}i 1\n" for k in range(300))
    cluster.write(lines)
    for _ in range(0 if CONTROL else 8):
        cluster.signal(signal.SIGSTOP, "disk-1", "disk-2")
        time.sleep(2)
        cluster.write(lines)
        cluster.signal(signal.SIGCONT, "disk-1", "disk-2")
        time.sleep(1.5)
    cluster.await_health()
    time.sleep(10)
    print(cluster.await_health())
    doomed = cluster.on("host-5", "host-6")
    assert sorted(doomed) == ["disk-5", "disk-6", "storage-5", "storage-6"]
    cluster.destroy(*doomed)
    began = time.time()
    code, body = cluster.retry("/write?db=d&precision=s", lines, wait=60)
    if code == 204:
        return time.time() - began > 30, f"every region took a write after {time.time() - began:.1f} s"
    waits = cluster.sql(
        "SELECT target, waiting_for FROM system.procedures WHERE type = 'failover' AND waiting_for IS NOT NULL"
    )
    return True, f"after 60 s a write still gets {code} {body}; failovers wait: {waits}"


run(scenario)
