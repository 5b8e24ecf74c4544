#!/usr/bin/python3
"""A day's integral, joined to that day's groups by the minute, runs out of memory on the joined table's history.

--control has a short history.
"""

from rig_connectors import main

DAY = "time >= '2026-01-02' AND time < '2026-01-03'"


def check(server, control):
    server.sql("CREATE TABLE fleet (time TIMESTAMPTZ, k TEXT, kw FLOAT8, PRIMARY KEY (k, time))")
    server.sql(
        "INSERT INTO fleet SELECT t, 'a', 100 FROM generate_series(TIMESTAMPTZ '2026-01-01', '2026-01-05', '1h') t"
    )
    server.sql("CREATE TABLE prices (time TIMESTAMPTZ, k TEXT, price FLOAT8, PRIMARY KEY (k, time))")
    minutes = 1_000 if control else 500_000
    for part in range(6):
        server.sql(
            "INSERT INTO prices SELECT TIMESTAMPTZ '2026-01-05' - g * INTERVAL '1 min', 'a', 2"
            f" FROM generate_series({part * minutes + 1}, {(part + 1) * minutes}) g"
        )
    try:
        [[revenue]] = server.sql(
            "SELECT integral(kw * price, time, INTERVAL '1 hour', 'locf') FROM fleet JOIN"
            f" (SELECT date_trunc('minute', time) AS m, avg(price) AS price FROM prices WHERE {DAY} GROUP BY 1) p"
            f" ON m = date_trunc('minute', time) WHERE {DAY}"
        )
    except RuntimeError as failure:
        if "54000" not in str(failure):
            raise
        return True, str(failure)
    return revenue != 4800, f"{revenue} for 4800"


main(check)
