#!/usr/bin/python3
"""A stored DATE of 0001-01-01 or 9999-12-31 still fails some comparisons with times.

--control stores near dates.
"""

import psycopg
from rig_connectors import main

TESTS = [
    "since IN (TIMESTAMPTZ '2026-01-01', TIMESTAMPTZ '2026-01-02')",
    "EXISTS (SELECT 1 FROM generate_series(TIMESTAMPTZ '2026-01-01', '2026-01-03', '1 day') t WHERE since = t)",
    "until < TIMESTAMPTZ 'infinity'",
    "until = TIMESTAMP '9999-12-31'",
]


def check(server, control):
    server.sql("CREATE TABLE assets (k TEXT PRIMARY KEY, since DATE, until DATE)")
    dates = "'2001-01-01', '2099-12-31'" if control else "'0001-01-01', '9999-12-31'"
    server.sql(f"INSERT INTO assets VALUES ('a', {dates})")
    failed = []
    with psycopg.connect(server.dsn, autocommit=True) as client:
        for test in TESTS:
            try:
                client.execute("SELECT k FROM assets WHERE " + test)
            except psycopg.errors.DatetimeFieldOverflow:
                failed.append(test)
    return bool(failed), f"22008 for {len(failed)}: {failed}"


main(check)
