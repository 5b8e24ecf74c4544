#!/usr/bin/python3
"""CREATE TABLE AS turns a wall-clock timestamp into an instant, so the table differs from its query.

A job in UTC saves daily totals by Berlin's days. A reader in New York finds each total under the day before,
and AT TIME ZONE converts the wrong way even for the job itself.
Right: the table answers as its query does, or the statement is refused. The control makes a view.
"""

import psycopg
from rig_connectors import main


def check(server, control):
    server.write("fleet,turbine=t01 kwh=800 1720612800000000000")
    query = (
        "SELECT date_trunc('day', time AT TIME ZONE 'Europe/Berlin') AS local, sum(kwh) AS kwh FROM fleet GROUP BY 1"
    )
    read = "SELECT local::date::text, extract(epoch FROM local AT TIME ZONE 'Europe/Berlin')::bigint FROM "
    with psycopg.connect(server.dsn, autocommit=True) as c:
        try:
            c.execute(f"CREATE {'VIEW' if control else 'TABLE'} daily AS {query}")
        except (psycopg.NotSupportedError, psycopg.ProgrammingError) as refusal:
            return False, f"refused: {refusal}"
        c.execute("SET TIME ZONE 'America/New_York'")
        got, wanted = c.execute(read + "daily").fetchall(), c.execute(f"{read} ({query}) q").fetchall()
    return got != wanted, f"the query gives {wanted}, and what was made of it {got}"


main(check)
