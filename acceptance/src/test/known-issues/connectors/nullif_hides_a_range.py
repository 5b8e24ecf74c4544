#!/usr/bin/python3
"""A time-weighted aggregate holds a day's last value until now, if nullif blanks the other days.

Trigger: nullif(CASE WHEN <day> THEN power ELSE 0 END, 0) with 'locf'.
Right: 2400, or a refusal. The control also has the day in WHERE.
"""
import json

from rig_connectors import main


def check(server, control):
    hours = "FROM generate_series('2026-01-01'::timestamptz, '2026-01-10', '1 hour') g"
    server.sql("CREATE TABLE r (time TIMESTAMPTZ, turbine TEXT, power DOUBLE PRECISION, PRIMARY KEY (turbine, time))")
    server.sql(f"INSERT INTO r SELECT g, 't01', 100 {hours}")
    day = "time >= '2026-01-05' AND time < '2026-01-06'"
    status, text = server.post(
        "/sql?db=north",
        f"SELECT integral(nullif(CASE WHEN {day} THEN power ELSE 0 END, 0), time, INTERVAL '1 hour', 'locf')"
        f" FROM r WHERE {day if control else 'true'}")
    reply = json.loads(text)
    if status != 200:
        return reply.get("code") != "0A000", text
    return abs(reply["rows"][0][0] - 2400) > 0.01, f"{reply['rows']} for 2400"


main(check)
