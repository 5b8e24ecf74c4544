#!/usr/bin/python3
"""With `--log-quorum 3/3`, a cluster looks healthy while flushed rows have only two copies.

Trigger: three hosts with `--log-quorum 3/3`. One disk refuses writes for a few seconds, as a full one does, and a
table is flushed meanwhile.
The disk recovers. Once every node is `up` and `tallow cluster status` names no risk, the other two disks are
destroyed and started again empty.

Right: every acknowledged row is still there. docs/configuration.md says that `3/3` is as safe as `3/4`, which loses
nothing with two hosts
from a healthy start, and docs/durability.md that a disk node is `up` only if it has compared everything since it
last missed a write.

Control: the disk refuses nothing.
"""

import glob
import json

from rig_logs import CONTROL, run

ROWS = 200


def scenario(cluster):
    cluster.up("--log-quorum=3/3")
    cluster.sql("CREATE TABLE t (k TEXT, time TIMESTAMPTZ, v BIGINT, PRIMARY KEY (k, time)) WITH (regions = 3)")

    def objects(disk):
        return {path.split("/objects/")[1] for path in glob.glob(cluster.folder(disk) + "/objects/*/*-*")}

    # A disk node compares its folders every 20 s anyway. If that happens to close the gap, try again.
    for turn in range(1, 5):
        cluster.fail_writes("disk-3", not CONTROL)
        cluster.write("".join(f"t,k=k{k} v={k}i {turn}\n" for k in range(ROWS)))
        cluster.must("/admin/flush?db=d")
        cluster.fail_writes("disk-3", False)
        status = cluster.await_health()
        lacking = objects("disk-1") - objects("disk-3")
        if lacking or CONTROL:
            break
    cluster.destroy("disk-1", "disk-2")
    print(status + f"With that status, disk-3 lacked {len(lacking)} objects.")
    # The storage nodes are restarted too, since their caches would hide the loss for a while.
    cluster.kill("storage-1", "storage-2", "storage-3")
    cluster.start_missing(20)
    code, body = cluster.retry("/sql?db=d", "SELECT count(*) FROM t", wait=60)
    if code == 200 and json.loads(body).get("rows") == [[turn * ROWS]]:
        return False, f"all {turn * ROWS} acknowledged rows are there"
    return (
        True,
        f"a healthy cluster lost acknowledged rows with two disks; after 60 s a query gives {code} {body[:200]}",
    )


run(scenario)
