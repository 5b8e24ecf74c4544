#!/usr/bin/python3
"""A time-weighted aggregate is refused if its CASE lists all hours from 0 to 23 and has no ELSE.

Right: 2400. The control has an ELSE.
"""
import json

from rig_connectors import main


def check(server, control):
    hours = "FROM generate_series('2026-01-01'::timestamptz, '2026-01-10', '1 hour') g"
    server.sql("CREATE TABLE r (time TIMESTAMPTZ, turbine TEXT, power DOUBLE PRECISION, PRIMARY KEY (turbine, time))")
    server.sql(f"INSERT INTO r SELECT g, 't01', 100 {hours}")
    day = "time >= '2026-01-05' AND time < '2026-01-06'"
    rest = "ELSE" if control else "WHEN extract(hour FROM time) BETWEEN 6 AND 23 THEN"
    value = f"CASE WHEN extract(hour FROM time) BETWEEN 0 AND 5 THEN power {rest} power END"
    query = f"SELECT integral({value}, time, INTERVAL '1 hour', 'locf') FROM r WHERE {day}"
    status, text = server.post("/sql?db=north", query)
    return status != 200 or round(json.loads(text)["rows"][0][0]) != 2400, text


main(check)
