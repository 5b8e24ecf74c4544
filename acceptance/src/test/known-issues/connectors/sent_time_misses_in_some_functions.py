#!/usr/bin/python3
"""A time that a driver sends back misses its row in array_position, @> and the default of lag."""

import psycopg
from rig_connectors import main

TESTS = [
    "array_position(ARRAY[%s], time) IS NOT NULL",
    "ARRAY[%s] @> ARRAY[time]",
    "time IN (SELECT lag(time, 1, %s) OVER (ORDER BY time) FROM fleet)",
]


def check(server, control):
    server.write("fleet,turbine=t01 power=1 1767607200123456" + ("000" if control else "389"))
    with psycopg.connect(server.dsn, autocommit=True) as connection:
        [read] = connection.execute("SELECT time FROM fleet")
        missed = [test for test in TESTS if not connection.execute(f"SELECT 1 FROM fleet WHERE {test}", read).rowcount]
    return bool(missed), f"the row is missed by {missed}"


main(check)
