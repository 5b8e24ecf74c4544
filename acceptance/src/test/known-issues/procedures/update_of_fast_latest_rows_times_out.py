#!/usr/bin/env python3
"""An UPDATE of each turbine's latest row times out, if rows arrive faster than it reads. It changes nothing.
--control stops the collector first."""

import itertools
import threading

from rig_procedures import CONTROL, run

TURBINES, START = 200, 1_790_000_000


def scenario(rig):
    rig.serve()
    link = rig.postgres()
    link.must(
        "CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power BIGINT, mark BIGINT, PRIMARY KEY (turbine, time))",
        f"INSERT INTO fleet SELECT to_timestamp({START} - i), 't' || i % {TURBINES}, i, 0 "
        "FROM generate_series(1, 1000000) AS s(i)",
        "SET statement_timeout = '20s'",
    )
    stop = threading.Event()

    def collector():
        for i in itertools.count(1):
            rig.write("\n".join(f"fleet,turbine=t{t} power=1i {START + i}" for t in range(TURBINES)))
            if CONTROL or stop.wait(0.002):
                return

    thread = threading.Thread(target=collector, daemon=True)
    thread.start()
    error = link.query(
        "UPDATE fleet SET mark = 1 FROM (SELECT turbine, max(time) AS latest FROM fleet "
        "WHERE md5(power::text) <> '' GROUP BY 1) l WHERE l.turbine = fleet.turbine AND l.latest = fleet.time"
    )[1]
    stop.set()
    thread.join()
    return bool(error), error or link.tags[0]


run(scenario)
