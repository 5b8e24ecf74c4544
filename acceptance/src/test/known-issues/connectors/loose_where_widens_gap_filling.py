#!/usr/bin/python3
"""A loose bound in WHERE makes gap filling run far past the range in ON or in a WITH query.

Trigger: one day's range in ON or WITH, and WHERE time <= now(). locf() then fills every hour until now.
Right: 24 buckets, as in 0.5.0. The control has no WHERE.
"""
from rig_connectors import main


def check(server, control):
    server.sql("CREATE TABLE r (time TIMESTAMPTZ, turbine TEXT, power DOUBLE PRECISION, PRIMARY KEY (turbine, time))")
    server.sql("INSERT INTO r VALUES ('2026-01-05', 't01', 100), ('2026-01-06', 't01', 0)")
    server.sql("CREATE TABLE assets (turbine TEXT PRIMARY KEY)")
    server.sql("INSERT INTO assets VALUES ('t01')")
    day = "time >= '2026-01-05' AND time < '2026-01-06'"
    seen = []
    for source in (f"assets a JOIN r ON r.turbine = a.turbine AND {day}", "one_day"):
        seen += server.sql(
            f"WITH one_day AS (SELECT * FROM r WHERE {day}) SELECT count(*), sum(kw) FROM"
            f" (SELECT time_bucket_gapfill('1 hour', time), locf(avg(power)) AS kw FROM {source}"
            f" {'' if control else 'WHERE time <= now()'} GROUP BY 1) x")
    return seen != [[24, 2400]] * 2, f"buckets and kWh: {seen}"


main(check)
