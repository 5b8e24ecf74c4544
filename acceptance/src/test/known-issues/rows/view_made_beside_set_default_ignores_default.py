#!/usr/bin/python3
"""One client sets a column's default while another makes a materialized view of that column.
The ALTER is held before its commit for a moment, only so that the two always overlap.

Right: one of the two is refused, or the view equals its query for the rows that then get the default.
The control makes the view once the ALTER has answered."""

from rig_rows import run, together


def scenario(rig):
    rig.serve()
    wrong = []
    for n in range(5):
        rig.sql(f"CREATE TABLE t{n} (time TIMESTAMPTZ, turbine TEXT, quality INTEGER, PRIMARY KEY (turbine, time))")
        if together(
            rig,
            f"ALTER TABLE t{n} ALTER COLUMN quality SET DEFAULT 192",
            f"CREATE MATERIALIZED VIEW v{n} AS SELECT date_trunc('day', time) AS day, turbine, sum(quality) AS q "
            f"FROM t{n} GROUP BY 1, 2",
        ):
            rig.sql(f"INSERT INTO t{n} (time, turbine) VALUES (now(), 't01')")
            table, view = rig.sql(f"SELECT (SELECT sum(quality) FROM t{n}), (SELECT q FROM v{n})")[0]
            wrong += [f"the table gives {table} and the view {view}"] * (table != view)
    return bool(wrong), f"{len(wrong)} of 5 views differ from their query" + "".join(": " + line for line in wrong[:1])


run(scenario)
