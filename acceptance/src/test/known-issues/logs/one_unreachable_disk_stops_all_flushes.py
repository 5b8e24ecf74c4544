#!/usr/bin/python3
"""One disk host that answers probes but receives no objects stops flushes, and then writes, on all the sound hosts.

Trigger: five hosts with default settings. host-5 has only a disk node. Packets of over 1,500 bytes no longer reach
it, as when
jumbo frames are off on its switch port. A collector writes 3,000 rows of 2 KB a second.

Right: the other four hosts are sound, so every region takes a write within 30 s ("The time limits above hold while
one host has failed,
is slow or is partly cut off", docs/guarantees.md). With `--log-quorum 2/3` they do.

Control: no packets are dropped. Needs unshare and nft.
"""

import os

from rig_logs import CONTROL, drop_packets_to, longest_outage, own_namespaces, run


def scenario(cluster):
    cluster.up("--hosts=5", "--disk=5", "--storage=4", memory="5g")
    cluster.sql("CREATE TABLE t (k TEXT, time TIMESTAMPTZ, note TEXT, PRIMARY KEY (k, time)) WITH (regions = 10)")
    assert cluster.on("host-5") == ["disk-5"]

    def lines(n):
        return "".join(f't,k=k{k} note="{os.urandom(32).hex() * 32}" {n}\n' for k in range(200))

    cluster.write(lines(0))
    if not CONTROL:
        drop_packets_to(cluster, "host-5", "meta length > 1500")
    outage, error = longest_outage(cluster, lines, pause=0.06, seconds=160)
    doubted = cluster.sql("SELECT node, state, health FROM system.nodes WHERE state <> 'up' OR health <> 'healthy'")
    return (
        outage > 30,
        f"the longest time without an acknowledged write was {outage:.0f} s; nodes in doubt: {doubted} {error}",
    )


own_namespaces()
run(scenario)
