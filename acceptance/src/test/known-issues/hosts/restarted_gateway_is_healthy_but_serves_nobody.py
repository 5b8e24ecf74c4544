#!/usr/bin/python3
"""A gateway that restarts while there is no leader refuses every tenant's token, yet /health and /ready answer 200.

Trigger: tokens are on, two of three coordinators are down, and one of two gateways restarts.
Right result: it serves the collector, or else /health and /ready are 503, so that the balancer uses the gateway that
does.
--control does not restart it.
"""

import os
import time

from rig_hosts import CONTROL, PORT, run, until

ROOT = "a-root-token-for-this-test"


def scenario(cluster):
    with open(cluster.dir + "/root.token", "w") as file:
        file.write(ROOT)
    cluster.options = ["--root-token-file", cluster.dir + "/root.token"]
    os.environ["TALLOW_TOKEN"], plain = ROOT, cluster.send
    cluster.send = lambda *words, **how: plain(*words, headers={"Authorization": "Bearer " + ROOT}, **how)
    cluster.add_hosts(3)
    second = cluster.nodes[cluster.add("gateway-2", "host-2", heap="400m")]["port"]
    cluster.up()
    code, output = cluster.command("tokens", "create", "collectors", "--db=d", "--right=write")
    assert code == 0, output
    secret = max(output.split(), key=len)

    def collect(port):
        return plain(
            "/write?db=d&precision=s", "t,k=a v=1 1700000000", port=port, headers={"Authorization": "Bearer " + secret}
        )

    until(lambda: collect(PORT)[0] == collect(second)[0] == 204, 30, "the first writes")
    time.sleep(2)
    cluster.kill("coordinator-1", "coordinator-2")
    time.sleep(5)
    if not CONTROL:
        cluster.kill("gateway-2")
        cluster.start("gateway-2")
    until(lambda: plain("/ping", method="GET", port=second)[0], 40, "the gateway's port")
    time.sleep(5)
    looks = [
        (
            collect(second)[0],
            plain("/health", method="GET", port=second)[0],
            plain("/ready", method="GET", port=second + 2)[0],
        )
        for _ in range(6)
    ]
    return (
        all(write != 204 and 200 in (health, ready) for write, health, ready in looks),
        f"(write, /health, /ready) at gateway-2: {looks}, {collect(second)[1].strip()}; a write at gateway-1: "
        f"{collect(PORT)[0]}",
    )


run(scenario)
