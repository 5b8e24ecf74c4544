#!/usr/bin/python3
"""A time that a driver has read misses its row in the usual optional filter, time <= coalesce($1, time).

Right: the same rows as time <= $1, and a DELETE of later rows keeps the row. The control's times are whole
microseconds.
"""

import psycopg
from rig_connectors import main


def check(server, control):
    nanos = "000" if control else "389"
    server.write(f"fleet,turbine=t01 kw=1 1720612800123456{nanos}\nfleet,turbine=t01 kw=2 1720612801123456{nanos}")
    with psycopg.connect(server.dsn, autocommit=True) as c:
        read = c.execute("SELECT min(time) FROM fleet").fetchone()
        wrong = [
            test
            for test in [
                "time = coalesce(%s, time)",
                "time <= coalesce(%s, time)",
                "time <= least(%s, (SELECT max(time) FROM fleet))",
                "time = CASE turbine WHEN 't01' THEN %s END",
            ]
            if c.execute("SELECT kw FROM fleet WHERE " + test, read).fetchall() != [(1,)]
        ]
        c.execute("DELETE FROM fleet WHERE time > CASE turbine WHEN 't01' THEN %s END", read)
    left = server.sql("SELECT kw FROM fleet")
    return wrong or left != [[1]], f"a DELETE of the rows after the first left {left}; these miss it: {wrong}"


main(check)
