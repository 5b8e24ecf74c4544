#!/usr/bin/env python3
"""Of four hosts, one that does not lead loses the large packets that it sends. Its regions then take no write for
as long as that lasts, and every node shows as healthy. --control loses all that it sends to the other hosts.
It needs root, `ip` and `nft`."""

import time

from rig_history import CONTROL, run

LINES = "\n".join(f"t,k=k{i} v={i * 7919}i 1" for i in range(6000))


def scenario(rig):
    rig.hosts(4)
    rig.sql("CREATE TABLE IF NOT EXISTS t (time TIMESTAMPTZ, k TEXT, v BIGINT, PRIMARY KEY (k, time)) "
            "WITH (regions = 8)")
    rig.must("/write?db=d", LINES)
    time.sleep(5)
    leader, owners = rig.leaders_host(), rig.sql("SELECT node FROM system.regions")
    victim = next(host for host in (1, 2, 3) if host != leader and [f"storage-{host}"] in owners)
    for host in {1, 2, 3, 4} - {victim}:
        rig.cut(host, [victim], "drop" if CONTROL else "meta length > 1400 drop", hooks=["input"])
    began = time.monotonic()
    while (reply := rig.send("/write?db=d", LINES, leader))[0] != 204 and time.monotonic() - began < 55:
        time.sleep(0.5)
    waited = time.monotonic() - began
    doubts = rig.sql("SELECT node, health FROM system.nodes WHERE health <> 'healthy'", leader)
    return waited > 34, f"after {waited:.0f} s a write at a sound host got {reply}; nodes in doubt: {doubts}"


run(scenario)
