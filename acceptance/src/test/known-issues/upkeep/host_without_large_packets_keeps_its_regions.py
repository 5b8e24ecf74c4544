#!/usr/bin/env python3
"""One of three hosts loses large packets both ways, as behind too small an MTU. Its regions then take no large write.

The host has no gateway, so no large write reaches its log, and it never reports that it cannot reach its disks.
Right result: writes succeed within 30 s, as for any host that is partly cut off. --control loses no packets.
It runs in network namespaces of its own, and needs `ip` and `nft`."""

import contextlib
import ctypes
import os
import subprocess
import sys
import time

if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, IN_OWN_NETWORK="1"))

from rig_upkeep import CONTROL, PORT, Node, run  # noqa: E402

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None)
OFFSETS = {"gateway": 0, "coordinator": 10, "disk": 20, "storage": 30}
COORDINATORS = ",".join(f"10.78.0.{host}:{PORT + 100 * host + 10}" for host in (1, 2, 3))
LINES = "\n".join(f"t,k=k{n} v=1i 1" for n in range(3000))
LOSS = """table inet mtu {
  chain in { type filter hook input priority 0; iifname far meta length > 1400 drop; }
  chain out { type filter hook output priority 0; oifname far meta length > 1400 drop; }
}"""


def shell(command, given=""):
    subprocess.run(command, shell=True, check=True, text=True, input=given)


def this_network():
    return os.open("/proc/self/ns/net", os.O_RDONLY)


@contextlib.contextmanager
def inside(network):
    before = this_network()
    assert LIBC.setns(network, CLONE_NEWNET) == 0
    yield
    assert LIBC.setns(before, CLONE_NEWNET) == 0


def start(role, host):
    options = f"--name={role}-{host}", f"--host=host-{host}", f"--address=10.78.0.{host}", "--listen=0.0.0.0"
    options += "--insecure", "--coordinators=" + COORDINATORS
    return Node(f"{role}-{host}", 100 * host + OFFSETS[role], role, *options)


def scenario():
    near = this_network()
    assert LIBC.unshare(CLONE_NEWNET) == 0
    far = this_network()
    shell(f"ip link add far type veth peer name near netns /proc/{os.getpid()}/fd/{near}")
    shell("ip addr add 10.78.0.3/24 dev far && ip link set far up && ip link set lo up")
    assert LIBC.setns(near, CLONE_NEWNET) == 0
    shell("ip addr add 10.78.0.1/24 dev near && ip addr add 10.78.0.2/24 dev near")
    shell("ip link set near up && ip link set lo up")
    gateway, *_ = [start(role, host) for host in (1, 2) for role in OFFSETS]
    with inside(far):
        for role in "coordinator", "disk", "storage":
            start(role, 3)
    gateway.must("/sql", "CREATE DATABASE IF NOT EXISTS d")
    while gateway.sql("SELECT count(*) FROM system.nodes WHERE state = 'up' AND health = 'healthy'") != [[11]]:
        time.sleep(0.3)
    gateway.sql("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, v BIGINT, PRIMARY KEY (k, time)) WITH (regions = 6)")
    gateway.write(LINES)
    time.sleep(5)
    assert ["storage-3"] in gateway.sql("SELECT node FROM system.regions WHERE table_name = 't'")

    with inside(far):
        shell("nft -f -", "" if CONTROL else LOSS)
    began = time.time()
    reply = gateway.retry("/write?db=d&precision=s", LINES, 60)
    took = time.time() - began
    return reply[0] != 204 or took > 30, f"after {took:.1f} s: {reply}"


run(scenario)
