#!/usr/bin/python3
"""A dead host's regions are never failed over while three of seven other hosts keep pausing together.

Trigger: three hosts pause for 4 s of each 4.5 s, and a fourth falls silent for good.
Right result: its regions get a new owner, at the latest after the 30 s that a leader waits for a split network.
--control lets only two hosts pause.
"""

import signal
import time

from rig_hosts import CONTROL, run


def scenario(cluster):
    def stutter():
        cluster.signal(signal.SIGSTOP, *pausing)
        time.sleep(4)
        cluster.signal(signal.SIGCONT, *pausing)
        time.sleep(0.5)

    def orphans():
        return cluster.sql("SELECT count(*) FROM system.regions WHERE node = 'storage-4'")[0][0]

    pausing = [f"storage-{n}" for n in range(6 + CONTROL, 9)]
    cluster.add_hosts(3)
    for n in range(4, 9):
        cluster.add(f"storage-{n}", f"host-{n}")
    cluster.up()
    cluster.sql("CREATE TABLE t (k TEXT, time TIMESTAMPTZ, v FLOAT8, PRIMARY KEY (k, time)) WITH (regions = 32)")
    cluster.write("\n".join(f"t,k=k{key} v=1" for key in range(500)))
    stutter()
    stutter()
    assert orphans()
    cluster.signal(signal.SIGSTOP, "storage-4")
    start = time.time()
    while (left := orphans()) and time.time() - start < 65:
        stutter()
    return left > 0, f"after {time.time() - start:.0f} s of silence, storage-4 owns {left} regions"


run(scenario)
