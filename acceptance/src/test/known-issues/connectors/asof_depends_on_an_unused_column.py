#!/usr/bin/python3
"""An as-of range from x.time - 5 hours to x.time - 1 hour takes the farthest row (08:00 for 11:00) if the left side
merely has an unused column time - 5 hours."""

from rig_answers import compare

compare(
    [
        "SELECT h.time FROM (SELECT *, time - interval '5 hours' AS lo FROM f) x ASOF JOIN f h ON h.turbine = "
        "x.turbine AND h.time > x.time - interval '5 hours' AND h.time <= x.time - interval '1 hour' WHERE "
        "x.turbine = 'a' AND x.time = '2026-01-02 12:00'",
    ],
    [
        "SELECT h.time FROM (SELECT *, time - interval '5 hours' AS lo FROM f) x ASOF JOIN f h ON h.turbine = "
        "x.turbine AND h.time > x.time - interval '6 hours' AND h.time <= x.time - interval '1 hour' WHERE "
        "x.turbine = 'a' AND x.time = '2026-01-02 12:00'",
    ],
    "2026-01-02T11:00:00Z",
    may_refuse=False,
)
