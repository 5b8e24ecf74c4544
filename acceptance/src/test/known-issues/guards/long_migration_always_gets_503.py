#!/usr/bin/python3
"""A block within the limit of 1,000 schema changes gets "no coordinator answered in time" on every try, from an idle
and healthy cluster.

Trigger: 990 ALTER TABLE statements in one request to /sql. Each asks the leader, and all share one wait of 3.5 s.
Right: the block commits.
--control sends 50.
"""

from rig_guards import run


def scenario(cluster, control):
    cluster.tenant("north")
    cluster.sql("CREATE TABLE assets (k TEXT PRIMARY KEY)")
    block = "; ".join(f"ALTER TABLE assets ADD COLUMN IF NOT EXISTS c{n} BIGINT" for n in range(50 if control else 990))
    for tries in range(1, 9):
        if (reply := cluster.attempt(block))[0] == 200:
            break
    return reply[0] != 200, f"try {tries} got {reply[0]} {reply[1].strip()}"


run(scenario)
