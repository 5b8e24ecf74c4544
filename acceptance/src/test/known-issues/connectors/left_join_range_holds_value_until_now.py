#!/usr/bin/python3
"""A LEFT JOIN on equal times, which WHERE makes an inner one, with the range on the right side: 1,785,828 kWh for
4,800."""

from rig_answers import DAY, KWH, compare

compare(
    [
        f"SELECT {KWH} FROM f LEFT JOIN f h ON h.turbine = f.turbine AND h.time = f.time WHERE h.time >= "
        "'2026-01-02' AND h.time < '2026-01-03'",
        f"SELECT {KWH} FROM f LEFT JOIN (SELECT * FROM f WHERE {DAY}) h ON h.turbine = f.turbine AND h.time = "
        "f.time WHERE h.power > 0",
    ],
    [
        f"SELECT {KWH} FROM f INNER JOIN f h ON h.turbine = f.turbine AND h.time = f.time WHERE h.time >= "
        "'2026-01-02' AND h.time < '2026-01-03'",
        f"SELECT {KWH} FROM f INNER JOIN (SELECT * FROM f WHERE {DAY}) h ON h.turbine = f.turbine AND h.time = "
        "f.time WHERE h.power > 0",
    ],
    4800,
)
