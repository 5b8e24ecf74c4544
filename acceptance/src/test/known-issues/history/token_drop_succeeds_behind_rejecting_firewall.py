#!/usr/bin/python3
"""Three hosts. One is cut off by a firewall that answers with TCP resets. A token is then dropped.

Right: the drop gets a 503 that names the gateway, or the token no longer works there. "A drop succeeds only once
every gateway has
confirmed it or is known to have stopped" (docs/security.md). In the control, the firewall discards the packets.
The script needs root, `ip` and `nft`.
"""

import json
import time

from rig_history import CONTROL, run


def scenario(rig):
    with open(rig.dir + "/root.token", "w") as file:
        file.write("a-root-token-for-this-test")
    rig.headers = {"Authorization": "Bearer a-root-token-for-this-test"}
    rig.hosts(3, f"--root-token-file={rig.dir}/root.token")
    rig.must("/write?db=d", "fleet,turbine=t01 power=1")
    token = {
        "Authorization": "Bearer " + json.loads(rig.must("/admin/tokens/create?name=leaked&db=d&right=read"))["token"]
    }
    leader = rig.leaders_host()
    apart = leader % 3 + 1
    assert rig.send("/sql?db=d", "SELECT * FROM fleet", apart, token)[0] == 200
    rig.cut(
        apart,
        [host for host in (1, 2, 3) if host != apart],
        "drop" if CONTROL else "ip protocol tcp reject with tcp reset",
        hooks=["input"],
    )
    time.sleep(10)
    end = time.time() + 20
    while (drop := rig.send("/admin/tokens/drop?name=leaked", gateway=leader))[0] not in (
        200,
        404,
    ) and time.time() < end:
        time.sleep(0.5)
    time.sleep(2)
    use = rig.send("/sql?db=d", "SELECT count(*) FROM system.traffic", apart, token)
    return drop[0] in (200, 404) and use[
        0
    ] == 200, f"the drop got {drop}, and the token then got {use[0]} at the gateway that was cut off"


run(scenario)
