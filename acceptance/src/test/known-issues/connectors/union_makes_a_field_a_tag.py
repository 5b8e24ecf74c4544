#!/usr/bin/python3
"""One branch of a UNION fills a missing text field with a constant. The other branch's field then splits its series:
14,400 kWh for 4,800 (linear: 9,600)."""

from rig_answers import DAY, compare

compare(
    [
        "SELECT integral(power, time, interval '1 hour') FROM (SELECT time, turbine, power, status FROM f UNION "
        f"ALL SELECT time, turbine, power, 'unknown' FROM g) f WHERE {DAY}",
    ],
    [
        "SELECT integral(power, time, interval '1 hour') FROM (SELECT time, turbine, power, status FROM f UNION "
        f"ALL SELECT time, turbine, power, NULL FROM g) f WHERE {DAY}",
    ],
    4800,
)
