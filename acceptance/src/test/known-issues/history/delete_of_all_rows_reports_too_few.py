#!/usr/bin/python3
"""A collector writes new rows, while another client sends DELETE without a condition twenty times. There is no fault.

Right: the counts that the DELETEs report, and the rows that are left, add up to the acknowledged rows. "They report
how many rows they
changed" (docs/corrections.md). The control adds a condition that every row meets.
"""

import json
import threading

from rig_history import CONTROL, run


def scenario(rig):
    rig.serve()
    rig.sql("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, v BIGINT, PRIMARY KEY (k, time))")
    statuses, done, deleted = [], threading.Event(), 0

    def collector():
        while not done.is_set() and len(statuses) < 200000:
            statuses.append(rig.send("/write?db=d", f"t,k=a v=1i {len(statuses)}")[0])

    thread = threading.Thread(target=collector, daemon=True)
    thread.start()
    for _ in range(20):
        done.wait(0.1)
        status, body = rig.send("/sql?db=d", "DELETE FROM t" + " WHERE v = 1" * CONTROL)
        assert status == 200, body
        deleted += int(json.loads(body)["command"].split()[1])
    done.set()
    thread.join()
    assert set(statuses) == {204}
    left = rig.sql("SELECT count(*) FROM t")[0][0]
    return (
        deleted + left != len(statuses),
        f"{len(statuses)} rows were acknowledged, {deleted} reported as deleted, and {left} are left: "
        f"{len(statuses) - deleted - left} are unaccounted for",
    )


run(scenario)
