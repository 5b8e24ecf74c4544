#!/usr/bin/python3
"""An integral is refused for tests of the time that hide none of its samples."""

from rig_connectors import main

PRICES = "JOIN prices p ON p.time = date_trunc('hour', f.time)"
QUERIES = [
    ("power", PRICES, "p.time >= '2026-01-02 00:30'"),
    ("nullif(CASE WHEN time < '2026-01-02 12:00' THEN power * 1000 ELSE power END, -1)", "", "true"),
    ("power", "JOIN assets USING (turbine)", "(until IS NULL OR time < until)"),
]


def check(server, control):
    server.sql("CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power FLOAT8, PRIMARY KEY (turbine, time))")
    server.sql("CREATE TABLE prices (time TIMESTAMPTZ PRIMARY KEY, price FLOAT8)")
    server.sql("CREATE TABLE assets (turbine TEXT PRIMARY KEY, until TIMESTAMPTZ)")
    server.sql("INSERT INTO fleet VALUES ('2026-01-02 01:00', 't01', 100)")
    server.sql("INSERT INTO prices VALUES ('2026-01-02 01:00', 2)")
    server.sql("INSERT INTO assets VALUES ('t01', NULL)")
    refused = []
    for value, join, test in [("power", PRICES, "true")] if control else QUERIES:
        try:
            server.sql(
                f"SELECT integral({value}, f.time, INTERVAL '1 hour', 'locf') FROM fleet f {join}"
                f" WHERE f.time >= '2026-01-02 00:30' AND f.time < '2026-01-03' AND {test}"
            )
        except RuntimeError as refusal:
            if "0A000" not in str(refusal):
                raise
            refused.append(f"{value} where {test}")
    return bool(refused), f"refused: {refused}"


main(check)
