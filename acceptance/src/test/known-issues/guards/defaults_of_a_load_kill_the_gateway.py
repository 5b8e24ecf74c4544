#!/usr/bin/python3
"""A narrow load into a table with many defaults first stalls the gateway for all tenants, and then runs it out of
memory.

Trigger: a write token inserts 300,000 rows of one field into a table that has 600 more with DEFAULT 0.
Right: the load succeeds or is refused, and the gateway lives.
--control declares the same columns without a default.
"""

import time

from rig_guards import run


def scenario(cluster, control):
    cluster.tenant("north")
    columns = ", ".join(f"c{n} DOUBLE PRECISION {'' if control else 'DEFAULT 0'}" for n in range(600))
    cluster.sql(f"CREATE TABLE fleet (time TIMESTAMPTZ, k TEXT, v DOUBLE PRECISION, {columns}, PRIMARY KEY (k, time))")
    reply = cluster.attempt(
        "INSERT INTO fleet (time, k, v) SELECT TIMESTAMPTZ '2025-01-01' + n * INTERVAL '1 second', 'a', 1 "
        "FROM generate_series(1, 300000) AS n",
        token=cluster.token("loader", "north", "write"),
    )
    time.sleep(3)
    dead = cluster.dead()
    print(*cluster.logged("MemoryError"), sep="\n")
    return bool(dead), f"the INSERT got {reply[0]} {reply[1][:90].strip()}; ended: {dead or 'no node'}"


run(scenario)
