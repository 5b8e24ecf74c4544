#!/usr/bin/python3
"""An arbiter that never got a vote cannot be removed, and so stays down for good.

Right result: only "once it votes it cannot be removed". --control adds and removes a gateway.
"""

import time

from rig_upkeep import CONTROL, Cluster, Node, run


def scenario():
    cluster = Cluster("cluster", 0, "--storage=3", "--gateways=1")
    coordinators = cluster.sql("SELECT address, host FROM system.nodes WHERE role = 'coordinator' ORDER BY node", "")
    role, name = ("gateway", "extra") if CONTROL else ("arbiter", "arbiter")
    options = ["--coordinators=" + ",".join(each[0] for each in coordinators), "--host=" + coordinators[0][1]]
    node = Node(name, 100, role, *options, *["--name=extra"] * CONTROL)

    def await_state(state):
        end = time.time() + 90
        while not cluster.sql(f"SELECT 1 FROM system.nodes WHERE node = '{name}' AND state = '{state}'", ""):
            assert time.time() < end, f"it is not {state}"
            time.sleep(0.2)

    await_state("up")
    node.stop()
    await_state("down")
    code, said = cluster.command("nodes", "remove", name)
    return code != 0, said


run(scenario)
