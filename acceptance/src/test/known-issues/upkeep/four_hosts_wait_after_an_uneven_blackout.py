#!/usr/bin/python3
"""After a blackout, four hosts with an arbiter wait for the one host that stays down.

Trigger: from a healthy start and under writes, one host goes down two seconds before the other three. All but
another host
then start again, with their disks intact.
Right result: "Everything serves", as the table in guarantees.md says for four hosts, a blackout and a host that
stays down.
--control stops all four hosts at the same instant.
"""

import signal
import threading
import time

from rig_upkeep import CONTROL, Cluster, run


def scenario():
    cluster = Cluster("cluster", 0, "--hosts=4", "--disk=4", "--storage=4", "--default-regions=8", memory="6g")
    cluster.sql("CREATE DATABASE d")
    lines, stop = "\n".join(f"fleet,farm=f{n} power=1 1700000000" for n in range(100)), threading.Event()
    cluster.write(lines)

    def write():
        while not stop.wait(0.05):
            cluster.send("/write?db=d&precision=s", lines, timeout=5)

    threading.Thread(target=write, daemon=True).start()
    end = time.time() + 60
    while "second failure" in cluster.do("cluster", "status", "--dir", cluster.dir) or cluster.sql(
        "SELECT node FROM system.nodes WHERE state <> 'up'"
    ):
        assert time.time() < end, "the cluster did not become healthy"
    nodes = cluster.nodes()
    if not CONTROL:
        cluster.signal(signal.SIGSTOP, *(name for name, node in nodes.items() if node["host"] == "host-4"))
        time.sleep(2)
    # A host without power falls silent, and closes no connection. So all are paused before any is killed.
    cluster.signal(signal.SIGSTOP, *nodes)
    cluster.signal(signal.SIGKILL, *nodes)
    stop.set()
    time.sleep(2)
    starts = [
        threading.Thread(target=cluster.command, args=["cluster", "restart", name, "--dir", cluster.dir])
        for name, node in nodes.items()
        if node["host"] != "host-2"
    ]
    for start in starts:
        start.start()
        start.join(3)
    for start in starts:
        start.join()
    status, body = cluster.retry("/write?db=d&precision=s", lines, 75)
    if status == 204:
        return False, "every region takes writes without host-2"
    down = cluster.sql("SELECT DISTINCT host FROM system.nodes WHERE state = 'down'")
    assert down == [["host-2"]], f"other hosts are down too: {down}"
    waits = cluster.sql("SELECT waiting_for FROM system.procedures WHERE type = 'failover' AND state <> 'succeeded'")
    return (
        True,
        f"75 s after three of four hosts were back, writes get {status}, and {len(waits)} failovers wait for "
        f"{waits[:1]}",
    )


run(scenario)
