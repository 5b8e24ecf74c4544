#!/usr/bin/env python3
"""A roll back to 0.5.0 stops half-way if the arbiter has never had a vote.

Trigger: four `tallow host`s of 0.5.1 in three racks, with an arbiter. Every node is `up`. Then 0.5.0 rolls each host.
Right result: the rolls end. --control uses four racks, so the arbiter votes.
"""

import subprocess
import time

from rig_upkeep import CONTROL, PORT, TALLOW, Cluster, Gateway, release, run


class Host(Cluster):
    def __init__(self, n):
        Gateway.__init__(self, f"host-{n}", 0, TALLOW)
        self.paused = set()
        words = [TALLOW, "host", "--dir", self.dir, f"--address=127.0.0.{n}", f"--port={PORT}", "--memory=2g"]
        words += ["--coordinators", ",".join(f"127.0.0.{each}:{PORT + 50}" for each in (1, 2, 3)), "--storage=1"]
        words += [f"--host=host-{n}", f"--rack=rack-{min(n, 3 + CONTROL)}", f"--gateways={int(n == 1)}"]
        with open(self.dir + ".log", "w") as log:
            self.process = subprocess.Popen(words + ["--arbiter"] * (n == 4), stdout=log, stderr=log)

    def stop(self):
        self.process.kill()
        self.process.wait()
        super().stop()


def roll_back(folder):
    """Gives None if the roll of 0.5.0 ends, and its last line if it has waited over 30 s for the arbiter."""
    words = [release(5), "cluster", "roll", "--dir", folder, "--role=coordinator", "--settle=3s"]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as roll:
        waits = 0
        for line in roll.stdout:
            waits = waits + 1 if "arbiter is catching_up" in line else 0
            if waits == 7:
                roll.kill()
                return line.strip()
    assert roll.returncode == 0, line


def scenario():
    hosts = [Host(n) for n in (1, 2, 3, 4)]
    hosts[0].must("/sql", "CREATE DATABASE IF NOT EXISTS d")
    end = time.time() + 40
    while hosts[0].sql("SELECT count(*) FROM system.nodes WHERE state = 'up'") != [[13]]:
        assert time.time() < end, "not every node came up"
        time.sleep(0.3)
    for host in hosts:
        if line := roll_back(host.dir):
            return True, f"the roll of {host.name} does not end: {line}"
    return False, "all rolls ended"


run(scenario)
