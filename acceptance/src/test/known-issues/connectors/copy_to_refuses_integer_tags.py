#!/usr/bin/python3
"""COPY TO refuses a table because two rows of different series lie within one microsecond.

Trigger: the series differ in a tag that is not TEXT (INTEGER, UUID or DATE), and a collector wrote nanoseconds.
Right: both rows are copied. clients.md refuses only "two rows of one series".
The control declares the tag TEXT.
"""

import io

import psycopg2
from rig_connectors import main


def check(server, control):
    server.sql(
        f"CREATE TABLE fleet (time TIMESTAMPTZ, turbine {'TEXT' if control else 'INTEGER'}, power DOUBLE PRECISION,"
        " PRIMARY KEY (turbine, time))"
    )
    server.write("fleet,turbine=1 power=817.6 1767607200000000100\nfleet,turbine=2 power=790.2 1767607200000000350")
    copied = io.StringIO()
    try:
        psycopg2.connect(server.dsn).cursor().copy_expert("COPY fleet TO STDOUT CSV", copied)
    except psycopg2.errors.CardinalityViolation as error:
        return True, f"two turbines with one row each: {error}"
    rows = len(copied.getvalue().splitlines())
    return rows != 2, f"copied {rows} of 2 rows"


main(check)
