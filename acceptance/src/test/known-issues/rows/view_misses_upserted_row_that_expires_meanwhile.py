#!/usr/bin/python3
"""History is loaded with ON CONFLICT DO NOTHING into a table that has a TTL and a materialized view.
The oldest rows are within the TTL when the statement is accepted, and expire while it runs.

Right: the view counts every acknowledged row, or the statement is refused. The control uses plain INSERTs."""

from rig_rows import CONTROL, run


def scenario(rig):
    rig.serve()
    rig.sql(
        "CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power FLOAT8, PRIMARY KEY (turbine, time)) WITH "
        "(ttl = '30 days')",
        "CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', time) AS day, turbine, count(*) AS n FROM "
        "fleet GROUP BY 1, 2",
    )
    acknowledged = 0
    for margin in [1, 2, 3, 5, 8, 12, 20, 30, 50, 80, 120, 200] * 5:
        acknowledged += 100 * (
            None
            is rig.refusal(
                f"INSERT INTO fleet SELECT now() - INTERVAL '30 days' + n * INTERVAL '1 ms', 't{acknowledged}', n "
                f"FROM generate_series({margin}, {margin + 99}) n WHERE true"
                + ("" if CONTROL else " ON CONFLICT DO NOTHING")
            )
        )
    counted = rig.sql("SELECT coalesce(sum(n), 0)::bigint FROM daily")[0][0]
    return counted != acknowledged, f"{acknowledged} rows were acknowledged, and the view counts {counted}"


run(scenario)
