#!/usr/bin/python3
"""Meter a until midnight UNION ALL meter b from midnight. The last value of a holds through b's day: 7,200 kWh for
4,800."""

from rig_answers import DAY, KWH, compare

compare(
    [
        f"SELECT {KWH} FROM (SELECT * FROM f WHERE turbine = 'a' AND time >= '2026-01-01' AND time < "
        f"'2026-01-02' UNION ALL SELECT * FROM f WHERE turbine = 'b' AND {DAY}) f",
    ],
    [
        f"SELECT {KWH} FROM (SELECT * FROM f WHERE turbine = 'a' AND time >= '2026-01-01' AND time < "
        f"'2026-01-02' UNION ALL SELECT * FROM f WHERE turbine = 'a' AND {DAY}) f",
    ],
    4800,
)
