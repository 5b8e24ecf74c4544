#!/usr/bin/python3
"""A client holds a row lock, and closes its connection while the coordinators are down. They come back, and the
leader is then killed
and restarted whenever it has served for 5 s. The gateway is up throughout.

Right result: another client soon gets the lock. In the control the connection closes before the coordinators go.
"""

import os
import subprocess
import time

from rig_procedures import CONTROL, PORT, TALLOW, run


def scenario(rig):
    running, peers = {}, ",".join(f"127.0.0.1:{PORT + port}" for port in (10, 20, 30))
    rig.others = running.values()

    def start(role, port):
        with open(rig.path(f"{port}.log"), "a") as log:
            running[port] = subprocess.Popen(
                [
                    TALLOW,
                    "server",
                    "--role=" + role,
                    f"--name=n{port}",
                    "--dir",
                    rig.path(str(port)),
                    f"--port={PORT + port}",
                    "--host=one",
                    "--copies=1",
                    "--coordinators=" + peers,
                ],
                stdout=log,
                stderr=log,
                env=dict(os.environ, TALLOW_JAVA_OPTIONS="-Xmx500m"),
            )

    def kill(port):
        running[port].kill()
        running[port].wait()

    for role, port in (
        ("coordinator", 10),
        ("coordinator", 20),
        ("coordinator", 30),
        ("disk", 40),
        ("storage", 50),
        ("gateway", 0),
    ):
        start(role, port)
    rig.must("/sql", "CREATE DATABASE IF NOT EXISTS d")
    time.sleep(3)
    rig.sql("CREATE TABLE IF NOT EXISTS farms (name TEXT PRIMARY KEY)")
    rig.sql("INSERT INTO farms VALUES ('north')")
    holder, other = rig.postgres(), rig.postgres()
    holder.must("BEGIN", "SELECT * FROM farms FOR UPDATE")
    if CONTROL:
        holder.close()
        time.sleep(1)
    for port in 10, 20, 30:
        kill(port)
    holder.close()
    time.sleep(4)
    for port in 10, 20, 30:
        start("coordinator", port)
    begun, refusals = time.time(), 0
    while time.time() - begun < 60:
        leader = 10 * int(rig.sql("SELECT node FROM system.nodes WHERE is_leader")[0][0][-1])
        end = time.time() + 5
        while time.time() < end:
            error = other.attempt("BEGIN", "SELECT * FROM farms FOR UPDATE NOWAIT", "ROLLBACK")
            if not error:
                return False, f"the lock was free after {time.time() - begun:.0f} s"
            refusals += error.startswith("55P03")
            time.sleep(0.5)
        kill(leader)
        start("coordinator", leader)
    assert refusals, "no leader answered"
    return (
        True,
        f"a closed connection's lock was still held after 60 s, and working leaders refused it {refusals} times",
    )


run(scenario)
