#!/usr/bin/python3
"""On disks that are really full, a shorter TTL succeeds and hides the rows, but frees nothing.

Trigger: the three disks have 20 MB free. The operator sets undrop_window = 'none' and a TTL that every row of a
table has passed,
as DiskFilling in docs/operations.md says.

Right: "That frees space ... at once" (docs/operations.md), and "Schema changes need no space" (docs/durability.md).

Control: the disks have 100 MB free, which also stops writes.
"""

import subprocess
import time

from rig_hosts import CONTROL, own_mounts, run, until

DISKS = ("disk-1", "disk-2", "disk-3")


def scenario(cluster):
    def objects():
        return int(
            subprocess.run(
                ["du", "-sm", cluster.folder("disk-1") + "/objects"], capture_output=True, text=True
            ).stdout.split()[0]
        )

    cluster.add_hosts(3)
    cluster.options = ["--flush-age=15s"]  # This only makes upkeep come sooner.
    for disk in DISKS:
        cluster.mount(disk, 2000)
    cluster.up()
    cluster.sql(
        "CREATE TABLE t (k TEXT, time TIMESTAMPTZ, v DOUBLE PRECISION, w DOUBLE PRECISION, PRIMARY KEY (k, time))"
    )
    cluster.sql(
        "INSERT INTO t SELECT 'k' || i % 100, TIMESTAMPTZ '2020-01-01' + i * INTERVAL '1 second', random(), "
        "random() FROM generate_series(1, 2000000) g(i)"
    )
    cluster.must("/admin/flush?db=d")
    time.sleep(5)
    before = objects()
    cluster.leave_free(100 if CONTROL else 20, *DISKS)
    for _ in range(80):  # What the trimmed logs give back is taken too.
        time.sleep(0.5)
        cluster.leave_free(100 if CONTROL else 20, *DISKS)
    cluster.sql("ALTER DATABASE d SET (undrop_window = 'none')")
    cluster.sql("ALTER TABLE t SET (ttl = '1 day')")
    freed = until(lambda: objects() < before / 2, 90)
    return (
        not freed,
        f"the table shows {cluster.sql('SELECT count(*) FROM t')[0][0]} rows, and its objects went from {before} "
        f"MB to {objects()} MB",
    )


own_mounts()
run(scenario)
