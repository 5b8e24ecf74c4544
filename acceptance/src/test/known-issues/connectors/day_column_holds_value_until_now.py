#!/usr/bin/python3
"""WHERE day = ..., where day is time::date in a subquery with UNION, DISTINCT or GROUP BY: 1,785,828 kWh for 4,800."""

from rig_answers import DAY, KWH, compare

compare(
    [
        f"SELECT {KWH} FROM (SELECT time, time::date AS day, turbine, power FROM f UNION ALL SELECT time, "
        "time::date, turbine, power FROM g) f WHERE day = '2026-01-02'",
        f"SELECT {KWH} FROM (SELECT DISTINCT time, time::date AS day, turbine, power FROM f) f WHERE day = "
        "'2026-01-02'",
        f"SELECT {KWH} FROM (SELECT time_bucket('1 hour', time) AS time, time::date AS day, turbine, avg(power) "
        "AS power FROM f GROUP BY 1, 2, 3) f WHERE day = '2026-01-02'",
    ],
    [
        f"SELECT {KWH} FROM (SELECT time, time::date AS day, turbine, power FROM f UNION ALL SELECT time, "
        f"time::date, turbine, power FROM g) f WHERE {DAY}",
        f"SELECT {KWH} FROM (SELECT DISTINCT time, time::date AS day, turbine, power FROM f) f WHERE {DAY}",
        f"SELECT {KWH} FROM (SELECT time_bucket('1 hour', time) AS time, time::date AS day, turbine, avg(power) "
        f"AS power FROM f GROUP BY 1, 2, 3) f WHERE {DAY}",
    ],
    4800,
)
