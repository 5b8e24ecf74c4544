#!/usr/bin/python3
"""Keys that a driver reads and stores in a second table no longer join to their rows.

Right: the join finds the row, or a statement is refused. The control's times are whole microseconds.
"""

import psycopg
from rig_connectors import main


def check(server, control):
    nanos = "000" if control else "389"
    server.write(f"fleet,turbine=t01 kw=1 1720612800123456{nanos}\nfleet,turbine=t01 kw=2 1720612801123456{nanos}")
    server.sql("CREATE TABLE checked (time TIMESTAMP, turbine TEXT, ok BOOLEAN, PRIMARY KEY (turbine, time))")
    with psycopg.connect(server.dsn, autocommit=True) as c:
        key = c.execute("SELECT time, turbine FROM fleet WHERE kw = 1").fetchone()
        try:
            c.execute("INSERT INTO checked VALUES (%s, %s, true)", key)
            joined = c.execute("SELECT count(*) FROM fleet JOIN checked USING (turbine, time)").fetchone()[0]
        except psycopg.NotSupportedError as refusal:
            return False, f"refused: {refusal}"
    return joined != 1, f"the join has {joined} of 1 rows"


main(check)
