#!/usr/bin/python3
"""The arbiter starts on a folder from when it had no vote, and the leader is dead. Three voters elect nobody.

Trigger: the arbiter loses its vote, and later gets it back. Its folder from between is put back.
Right result: "any three voters can elect a leader, whatever has restarted". --control keeps its latest folder.
"""

import os
import shutil
import time

from rig_hosts import CONTROL, run, until


def scenario(cluster):
    def move_arbiter_to(host):
        cluster.kill("arbiter")
        cluster.nodes["arbiter"]["host"] = host
        cluster.start("arbiter")

    def votes():
        return os.path.exists(folder + "/raft/four-voters")

    folder = cluster.folder("arbiter")
    cluster.add_hosts(3)
    cluster.add("arbiter", "host-4")
    cluster.up()
    move_arbiter_to("host-3")
    until(lambda: not votes(), 20, "the removal")
    time.sleep(2)
    shutil.copytree(folder, folder + ".old")
    move_arbiter_to("host-4")
    until(votes, 30, "the vote to return")
    time.sleep(3)
    cluster.kill("arbiter", cluster.leader())
    if not CONTROL:
        shutil.rmtree(folder)
        os.rename(folder + ".old", folder)
    cluster.start("arbiter")
    status, body = cluster.retry("/sql", "CREATE DATABASE IF NOT EXISTS other", 35)
    return status != 200, f"a schema change ends with {status} {body.strip()}"


run(scenario)
