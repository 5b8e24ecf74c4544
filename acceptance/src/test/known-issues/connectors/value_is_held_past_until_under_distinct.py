#!/usr/bin/python3
"""Under DISTINCT or GROUP BY, 'locf' holds a value past a joined row's until. A refusal passes.

--control has neither.
"""

from rig_connectors import main

DAY = "time >= '2026-01-02' AND time < '2026-01-03'"
LIVE = "FROM fleet JOIN assets USING (k) WHERE until IS NULL OR time < until"
GROUPED = [f"SELECT DISTINCT time, k, kw {LIVE}", f"SELECT time, k, avg(kw) AS kw {LIVE} GROUP BY 1, 2"]


def check(server, control):
    server.sql("CREATE TABLE fleet (time TIMESTAMPTZ, k TEXT, kw FLOAT8, PRIMARY KEY (k, time))")
    server.sql(
        "INSERT INTO fleet SELECT t, 'a', 100 FROM generate_series(TIMESTAMPTZ '2026-01-01', '2026-01-05', '1h') t"
    )
    server.sql("CREATE TABLE assets (k TEXT PRIMARY KEY, until TIMESTAMPTZ)")
    server.sql("INSERT INTO assets VALUES ('a', '2026-01-02 12:00')")
    found = []
    for rows in [f"SELECT time, k, kw {LIVE}"] if control else GROUPED:
        try:
            found += server.sql(f"SELECT integral(kw, time, INTERVAL '1h', 'locf') FROM ({rows}) r WHERE {DAY}")[0]
        except RuntimeError as refusal:
            if "0A000" not in str(refusal):
                raise
    return any(each != 1200 for each in found), f"12 hours of 100 kW give {found or 'a refusal'}"


main(check)
