#!/usr/bin/python3
"""GROUP BY a table's whole key does not allow its other columns in a window, in DISTINCT ON or in a subquery.

Trigger: rank() OVER (PARTITION BY node ...) with GROUP BY a.turbine, the key of assets.
Right: the answer, as in PostgreSQL. The control also lists node in GROUP BY.
"""

from rig_queries import CONTROL, run


def scenario(rig):
    rig.serve()
    rig.sql("CREATE TABLE fleet (time TIMESTAMP, turbine TEXT, power DOUBLE PRECISION, PRIMARY KEY (turbine, time))")
    rig.sql("CREATE TABLE assets (turbine TEXT PRIMARY KEY, node TEXT)")
    rig.sql("INSERT INTO assets VALUES ('t1', 'N1')")
    rig.sql("INSERT INTO fleet VALUES ('2026-01-01 10:00Z', 't1', 100)")
    rows = rig.sql_or_none(
        """SELECT a.turbine, rank() OVER (PARTITION BY node ORDER BY avg(power))
                              FROM assets a JOIN fleet f ON f.turbine = a.turbine GROUP BY a.turbine"""
        + (", node" if CONTROL else "")
    )
    return rows != [["t1", 1]], "the query was refused" if rows is None else f"the query gives {rows}"


run(scenario)
