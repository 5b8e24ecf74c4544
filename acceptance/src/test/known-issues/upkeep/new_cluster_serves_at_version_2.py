#!/usr/bin/python3
"""A new cluster serves clients at cluster version 2 for its first moments.

Trigger: the nodes of a new cluster are started one by one, the third coordinator last. A set-up job is already waiting,
and repeats each statement while it gets a 503 or no reply.
Right result: "A new cluster starts at the newest version", so the job's statements get a 503 or work as the manual
says.
--control lets the job begin five seconds after the cluster's first answer.
"""

import time

from rig_upkeep import CONTROL, PORT, Node, run


def scenario():
    end = time.time() + 150
    for trial in range(1, 9):
        peers = "--coordinators=" + ",".join(f"127.0.0.1:{PORT + 10 * n}" for n in (1, 2, 3))

        def start(offset, role):
            return Node(f"{role}-{offset}-{trial}", offset, role, peers, "--copies=1")

        nodes = [
            start(0, "gateway"),
            start(10, "coordinator"),
            start(20, "coordinator"),
            start(40, "disk"),
            start(50, "storage"),
        ]
        time.sleep(10)
        nodes.append(start(30, "coordinator"))
        gateway = nodes[0]
        gateway.sql("CREATE DATABASE IF NOT EXISTS d")
        if CONTROL:
            time.sleep(5)
        status, body = gateway.retry(
            "/sql?db=d", "CREATE TABLE IF NOT EXISTS farms (id SERIAL PRIMARY KEY, name TEXT NOT NULL)"
        )
        if status != 200:
            return True, f"new cluster {trial} answered its first CREATE TABLE with {status} {body.strip()}"
        for node in nodes:
            node.stop()
        if time.time() > end:
            break
    return False, f"all {trial} new clusters made the table"


run(scenario)
