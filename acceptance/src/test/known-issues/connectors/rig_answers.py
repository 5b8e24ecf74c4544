"""Two turbines give 100 kW each hour: f from 1 to 4 January 2026, and g in the two days before. A day is 4,800 kWh."""

import json

from rig_connectors import main

KWH = "integral(f.power, f.time, interval '1 hour', 'locf')"
DAY = "time >= '2026-01-02' AND time < '2026-01-03'"


def compare(queries, controls, right, may_refuse=True):
    def check(server, control):
        server.sql(
            "CREATE TABLE f (time TIMESTAMPTZ, turbine TEXT, power FLOAT8, status TEXT, PRIMARY KEY (turbine, "
            "time)); CREATE TABLE g (time TIMESTAMPTZ, turbine TEXT, power FLOAT8, PRIMARY KEY (turbine, "
            "time)); CREATE TABLE a (turbine TEXT PRIMARY KEY)"
        )
        server.sql("INSERT INTO a VALUES ('a'), ('b')")
        server.sql(
            "INSERT INTO f SELECT t, turbine, 100, CASE WHEN extract(hour from t)::int % 2 = 0 THEN 'ok' ELSE "
            "'warn' END FROM generate_series(timestamptz '2026-01-01', timestamptz '2026-01-04', interval '1 "
            "hour') t, a"
        )
        server.sql(
            "INSERT INTO g SELECT t, turbine, 100 FROM generate_series(timestamptz '2025-12-30', timestamptz "
            "'2025-12-31 23:00', interval '1 hour') t, a"
        )
        got = []
        for query in controls if control else queries:
            status, text = server.post("/sql?db=north", query)
            assert status < 500, text
            got.append(json.loads(text)["rows"][0][0] if status == 200 else "refused")
        allowed = [right, "refused"] if may_refuse and not control else [right]
        return any(each not in allowed for each in got), f"right is {right}, got {got}"

    main(check)
