#!/usr/bin/python3
"""An as-of range BETWEEN lo AND lo + 5 hours, where a subquery has lo = time - 5 hours, takes 07:00 for a left row
at 12:00. It is arguable, if lo is taken for the left row's time."""

from rig_answers import compare

compare(
    [
        "SELECT h.time FROM (SELECT *, time - interval '5 hours' AS lo FROM f) x ASOF JOIN f h ON h.turbine = "
        "x.turbine AND h.time BETWEEN lo AND lo + interval '5 hours' WHERE x.turbine = 'a' AND x.time = "
        "'2026-01-02 12:00'",
    ],
    [
        "SELECT h.time FROM (SELECT *, time - interval '5 hours' AS lo FROM f) x ASOF JOIN f h ON h.turbine = "
        "x.turbine AND h.time BETWEEN lo AND x.time WHERE x.turbine = 'a' AND x.time = '2026-01-02 12:00'",
    ],
    "2026-01-02T12:00:00Z",
)
