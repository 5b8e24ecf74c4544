#!/usr/bin/python3
"""A follower dies and the arbiter restarts just as it loses its vote. Three running voters then elect no leader.

Trigger: the arbiter gets a follower's host label. That follower is killed when the leader logs the removal, and the
arbiter as soon as it has stored that entry. Only the arbiter is started again. The other coordinators never restart.
Right result: schema changes go on, as with three voters or four. --control kills them five seconds later.
"""

import glob
import signal
import time

from rig_hosts import CONTROL, run

COORDINATORS = [f"coordinator-{n}" for n in (1, 2, 3)]


def scenario(cluster):
    def lists_in_arbiters_log():
        count = 0
        for name in glob.glob(cluster.folder("arbiter") + "/raft/*/current/log_*"):
            with open(name, "rb") as file:
                count += file.read(65536).count(b"coordinator-1")
        return count

    cluster.add_hosts(3)
    cluster.add("arbiter", "host-4")
    cluster.up()
    leader = cluster.leader()
    follower = max(set(COORDINATORS) - {leader})
    cluster.kill("arbiter")
    before = lists_in_arbiters_log()
    cluster.nodes["arbiter"]["host"] = cluster.nodes[follower]["host"]
    cluster.start("arbiter")
    end = time.time() + 40
    while "no longer votes" not in cluster.log(leader):
        assert time.time() < end, "the arbiter kept its vote"
    time.sleep(5 * CONTROL)
    cluster.signal(signal.SIGKILL, follower)
    while lists_in_arbiters_log() == before:
        assert time.time() < end, "the arbiter did not store the removal"
    cluster.kill("arbiter", follower)
    time.sleep(3)
    cluster.start("arbiter")
    status, body = cluster.retry("/sql", "CREATE DATABASE IF NOT EXISTS other", 40)
    return status != 200, f"without {follower}, a schema change ends with {status} {body.strip()}"


run(scenario)
