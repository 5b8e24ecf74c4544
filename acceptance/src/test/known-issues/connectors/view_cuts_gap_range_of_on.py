#!/usr/bin/python3
"""Gap filling with the range in ON, as the manual advises, over a subquery with its own filter on the time: 12
buckets of 24."""

from rig_answers import DAY, compare

compare(
    [
        "SELECT count(*) FROM (SELECT time_bucket_gapfill('1 hour', time), count(*) FROM a LEFT JOIN (SELECT * "
        f"FROM f WHERE time < '2026-01-02 12:00') x ON x.turbine = a.turbine AND {DAY} GROUP BY 1) z",
        "SELECT count(*) FROM (SELECT time_bucket_gapfill('1 hour', time), count(*) FROM a INNER JOIN (SELECT * "
        f"FROM f WHERE time < '2026-01-02 12:00') x ON x.turbine = a.turbine AND {DAY} GROUP BY 1) z",
    ],
    [
        "SELECT count(*) FROM (SELECT time_bucket_gapfill('1 hour', time), count(*) FROM a LEFT JOIN (SELECT * "
        f"FROM f) x ON x.turbine = a.turbine AND {DAY} GROUP BY 1) z",
        "SELECT count(*) FROM (SELECT time_bucket_gapfill('1 hour', time), count(*) FROM a INNER JOIN (SELECT * "
        f"FROM f) x ON x.turbine = a.turbine AND {DAY} GROUP BY 1) z",
    ],
    24,
    may_refuse=False,
)
