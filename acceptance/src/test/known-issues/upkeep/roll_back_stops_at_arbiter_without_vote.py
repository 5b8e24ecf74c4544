#!/usr/bin/python3
"""A roll back to 0.5.0 stops half-way if the arbiter has lost its vote, even after the documented step.

Trigger: the arbiter shares a rack with a coordinator, and loses its vote. Its folder is emptied, as
docs/maintenance.md says. Then 0.5.0 runs `cluster roll`.
Right result: the roll ends. --control uses four racks, so the arbiter keeps its vote.
"""

import os
import subprocess
import time

from rig_upkeep import CONTROL, Cluster, release, run


def scenario():
    cluster = Cluster("c", 0, "--hosts=4", "--disk=4", "--storage=1")
    cluster.must("/sql", "CREATE DATABASE d")
    time.sleep(3)
    cluster.do("cluster", "down", "--dir", cluster.dir)
    cluster.do("cluster", "up", "--dir", cluster.dir, f"--racks={3 + CONTROL}")
    time.sleep(5)
    if not os.environ.get("KEEP_ARBITERS_FOLDER"):
        cluster.do("cluster", "replace", "arbiter", "--dir", cluster.dir)
    roll = ["cluster", "roll", "--dir", cluster.dir, "--role=coordinator", "--settle=1ms"]
    try:
        code, output = cluster.command(*roll, tallow=release(5), timeout=65)
    except subprocess.TimeoutExpired as late:
        code, output = None, late.output.decode()
        assert output.count("arbiter is") >= 3, output
    return code != 0, f"the roll's status is {code}: {output.splitlines()[-1]}"


run(scenario)
