#!/usr/bin/python3
"""A NOT NULL column gets a default through one gateway. After the reply, an INSERT that relies on the default is
sent to another gateway,
whose replies from the coordinator take 0.3 s longer.

Right result: the INSERT succeeds, or gets a 503. The control leaves the delay out, and waits a second after the change.
The script runs in a network namespace of its own.
"""

import time

from rig_procedures import CONTROL, Link, own_network, run


def scenario(rig):
    link = Link(rig)
    link.delay = 0 if CONTROL else 0.3
    refusals = []
    for turn in range(5):
        rig.sql(f"CREATE TABLE events{turn} (level INTEGER NOT NULL, note TEXT)")
        time.sleep(2)
        rig.sql(f"ALTER TABLE events{turn} ALTER COLUMN level SET DEFAULT 3")
        time.sleep(1 if CONTROL else 0)
        status, reply = rig.send("/sql?db=d", f"INSERT INTO events{turn} (note) VALUES ('stopped')", gateway=2)
        if status not in (200, 503):
            refusals.append(reply)
    return bool(refusals), f"{len(refusals)} of 5 good INSERTs got a final error {refusals[:1]}"


own_network()
run(scenario)
