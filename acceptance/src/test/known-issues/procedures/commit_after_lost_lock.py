#!/usr/bin/python3
"""A migration runs lock, changes, unlock, COMMIT in one transaction, as psycopg does with auto-commit off. Before
the unlock, its gateway
is cut off from the coordinator until the lock has passed to a second run, which writes a later version number.

Right result: the first run gets 40001, and the second run's row stays. The control sends COMMIT before the unlock.
The script runs in a network namespace of its own.
"""

import time

from rig_procedures import CONTROL, Link, own_network, run


def scenario(rig):
    link = Link(rig)
    first, second = rig.postgres(gateway=2), rig.postgres()
    second.must("CREATE TABLE state (id INTEGER PRIMARY KEY, version INTEGER)", "INSERT INTO state VALUES (1, 0)")
    first.must(
        "BEGIN",
        "SELECT pg_advisory_lock(1)",
        "CREATE TABLE step_one (id INTEGER PRIMARY KEY)",
        "INSERT INTO state VALUES (1, 1)",
    )
    link.cut = True
    second.must("SELECT pg_advisory_lock(1)", "INSERT INTO state VALUES (1, 2)")
    link.cut = False
    time.sleep(3)
    unlock = "SELECT pg_advisory_unlock(1)"
    error = first.attempt(*(["COMMIT", unlock] if CONTROL else [unlock, "COMMIT"]))
    version = rig.sql("SELECT version FROM state")[0][0]
    return version != 2, f"the run that had lost its lock got {error or 'success'}, and the version is {version}"


own_network()
run(scenario)
