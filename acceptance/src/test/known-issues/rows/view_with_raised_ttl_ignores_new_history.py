#!/usr/bin/python3
"""A materialized view's own TTL is raised from one year to ten, while it is still empty. Three years of history are
then loaded.

Right: the view counts every acknowledged row, since all are within its TTL; or the ALTER or the load is refused.
The control makes the view with the longer TTL from the start."""

from rig_rows import CONTROL, run


def scenario(rig):
    rig.serve()
    rig.sql(
        "CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power FLOAT8, PRIMARY KEY (turbine, time))",
        f"CREATE MATERIALIZED VIEW daily WITH (ttl = '{'10 years' if CONTROL else '1 year'}') AS "
        "SELECT date_trunc('day', time) AS day, turbine, count(*) AS n FROM fleet GROUP BY 1, 2",
    )
    if refusal := (
        rig.refusal("ALTER MATERIALIZED VIEW daily SET (ttl = '10 years')")
        or rig.refusal(
            "INSERT INTO fleet SELECT now() - n * INTERVAL '1 day', 't01', n FROM generate_series(1, 1095) n"
        )
    ):
        return False, "refused: " + refusal
    counted = rig.sql("SELECT sum(n)::bigint FROM daily")[0][0]
    return counted != 1095, f"1095 rows were acknowledged, and the view counts {counted}"


run(scenario)
