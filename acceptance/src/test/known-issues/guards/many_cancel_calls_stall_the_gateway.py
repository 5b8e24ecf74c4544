#!/usr/bin/python3
"""One SELECT of a collector's write token holds the gateway's main thread, so that no tenant is answered, and all
connections are closed.

Trigger: 8,000 columns of pg_cancel_backend(1) over 1,000 rows. Both numbers are within the limits.
Right: the statement runs or is refused, and another tenant's writes are answered meanwhile. The promise is 4 s, and
this allows 10.
--control selects a constant in each column.
"""

import threading
import time

from rig_guards import run


def scenario(cluster, control):
    cluster.tenant("north")
    south, collector = cluster.tenant("south"), cluster.token("collector", "north", "write")
    cluster.must("/write?db=south", "m,k=a v=1", south)
    text = (
        "SELECT " + ", ".join(["''" if control else "pg_cancel_backend(1)"] * 8000) + " FROM generate_series(1, 1000)"
    )
    sender = threading.Thread(target=cluster.attempt, args=(text, "north", collector), daemon=True)
    sender.start()
    longest, status, end = 0, 204, time.time() + 5
    while (sender.is_alive() or time.time() < end) and longest < 10 and status != 0:
        began = time.time()
        status = cluster.send("/write?db=south", "m,k=a v=2", south, timeout=90)[0]
        longest = max(longest, time.time() - began)
        time.sleep(0.2)
    time.sleep(2)
    dead = cluster.dead()
    return longest > 10 or status == 0 or bool(
        dead
    ), f"another tenant's slowest write took {longest:.1f} s, and its last got {status}; ended: {dead or 'no node'}"


run(scenario)
