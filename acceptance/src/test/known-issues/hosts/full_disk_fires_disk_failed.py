#!/usr/bin/python3
"""DiskFailed pages for sound disks that are merely full, and its runbook says to start each on an empty folder.

Trigger: the three disks of three hosts, which hold the same data and so fill together, have 200 MB free.
Right result: only DiskFilling's rule holds. This reads the rule from the checkout's deploy/alerts.yml, and needs the
form METRIC == N or METRIC > N.
--control leaves 2 GB free.
"""

import os
import re
import time

from rig_hosts import CONTROL, TALLOW, own_mounts, run

DISKS = ("disk-1", "disk-2", "disk-3")


def scenario(cluster):
    with open(os.path.join(os.path.dirname(os.path.realpath(TALLOW)), "../deploy/alerts.yml")) as rules:
        metric, test, value = re.search(r"alert: DiskFailed\s+expr: (\w+) (==|>) (\d+)\n", rules.read()).groups()
    cluster.add_hosts(3)
    for disk in DISKS:
        cluster.mount(disk, 3000)
    cluster.up()
    cluster.write("t,k=a v=1 1700000000")
    cluster.leave_free(2000 if CONTROL else 200, *DISKS)
    time.sleep(5)
    firing = set(DISKS)
    for _ in range(13):
        firing = {
            disk
            for disk in firing
            if (
                cluster.metric(disk, metric) == int(value)
                if test == "=="
                else cluster.metric(disk, metric) > int(value)
            )
        }
        time.sleep(5 * bool(firing))
    return (
        bool(firing),
        f"DiskFailed held for over a minute on {sorted(firing)}, while the table reads "
        f"{cluster.sql('SELECT k, v FROM t')}",
    )


own_mounts()
run(scenario)
