#!/usr/bin/env python3
"""An UPDATE that reads its own busy table does not notice a write that repeats the values of the fields it names.
A collector adds a turbine's next row, and then writes mark = 0 to the one before. An UPDATE of the latest rows
leaves mark = 1 there, which no order of the two gives. --control writes mark = 2, which differs from the stored 0."""

import itertools
import threading

from rig_procedures import CONTROL, run

TURBINES, START = 200, 1_790_000_000
LATEST = "(SELECT turbine, max(time) AS latest FROM fleet GROUP BY 1) l WHERE l.turbine = fleet.turbine"


def scenario(rig):
    rig.serve()
    rig.write("\n".join(f"fleet,turbine=t{i % TURBINES} mark=0i {START + i}" for i in range(-200_000, 0)))
    stop = threading.Event()

    def collector():
        for i in itertools.count():
            for second in i, i - TURBINES:
                rig.write(f"fleet,turbine=t{i % TURBINES} mark={2 if CONTROL and second < i else 0}i {START + second}")
            if stop.is_set():
                return

    thread = threading.Thread(target=collector, daemon=True)
    thread.start()
    link = rig.postgres()
    link.must("SET statement_timeout = '5s'")
    for _ in range(3):
        link.query(f"UPDATE fleet SET mark = 1 FROM {LATEST} AND time = latest")
    stop.set()
    thread.join()
    wrong = rig.sql(f"SELECT count(*) FROM fleet, {LATEST} AND time < latest AND mark = 1")[0][0]
    return wrong > 0, f"{wrong} rows are marked, though they were written after they had ceased to be the latest"


run(scenario)
