#!/usr/bin/python3
"""A time that a driver has read misses its row beside lag, and in a list of arrays. A DELETE removes that row.

--control stores no nanoseconds.
"""

import psycopg
from rig_connectors import main

TESTS = {
    "lag": "k IN (SELECT k FROM (SELECT k, lag(time, 1, %(t)s) OVER (ORDER BY time) <> time AS other FROM fleet) x"
    " WHERE other)",
    "arrays": "ARRAY[time] NOT IN (ARRAY[%(t)s], ARRAY[TIMESTAMPTZ '2020-01-01'])",
}


def check(server, control):
    lost = []
    with psycopg.connect(server.dsn, autocommit=True) as client:
        for name, test in TESTS.items():
            server.write(f"fleet,k=a kw=1 1767225600123456{'000' if control else '389'}")
            [[time]] = client.execute("SELECT time FROM fleet").fetchall()
            if client.execute("DELETE FROM fleet WHERE " + test, {"t": time}).rowcount:
                lost.append(name)
    return bool(lost), f"the row that was to stay was removed by: {lost}"


main(check)
