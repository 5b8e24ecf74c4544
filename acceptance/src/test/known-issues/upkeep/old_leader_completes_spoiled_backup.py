#!/usr/bin/env python3
"""A TTL is shortened during a backup, and a coordinator of 0.5.0 then leads. The backup succeeds without its rows.

The owner runs 0.5.0. --control restarts the coordinator from the new release, which cancels the backup."""

import json
import os
import threading
import time

from rig_upkeep import CONTROL, PORT, TALLOW, Bucket, Node, release, run

OPTIONS = f"--coordinators=127.0.0.1:{PORT + 10}", "--copies=1", "--host=one"


def scenario():
    bucket, resumed = Bucket(50), threading.Event()
    bucket.before = lambda method, key: method == "PUT" and len(bucket.files) >= 3 and not resumed.wait()
    os.environ.update(bucket.env)
    leader = Node("coordinator", 10, "coordinator", *OPTIONS)
    Node("disk", 20, "disk", *OPTIONS)
    Node("storage", 30, "storage", *OPTIONS, tallow=release(5))
    gateway = Node("gateway", 0, "gateway", *OPTIONS)
    gateway.must("/sql", "CREATE DATABASE d")
    gateway.sql("ALTER DATABASE d SET (undrop_window = 'none')")
    now = int(time.time()) - 1800
    for table in "a", "b", "c", "d", "e", "fleet":
        gateway.write("\n".join(f"{table},turbine=t{day} power=1 {now - day * 86400}" for day in range(100)))
    backup = json.loads(gateway.send("/admin/backup?db=d&wait=0&folder=s3://bucket/b")[1])["id"]
    time.sleep(2)
    gateway.sql("ALTER TABLE fleet SET (ttl = '30 days')")
    leader.tallow = TALLOW if CONTROL else release(5)
    leader.start()
    time.sleep(10)
    gateway.must("/admin/compact?db=d&table=fleet")
    resumed.set()
    while gateway.sql(f"SELECT 1 FROM system.procedures WHERE id = {backup} AND finished_at IS NULL"):
        time.sleep(0.2)
    if gateway.sql(f"SELECT error FROM system.procedures WHERE id = {backup}")[0][0]:
        return False, "the backup failed, and says so"
    gateway.do("restore", "--db=back", "--ttl=none", "s3://bucket/b")
    rows = gateway.sql("SELECT count(*) FROM fleet", db="back")[0][0]
    return rows != 100, f"the backup has {rows} of the 100 rows that were live at its start"


run(scenario)
