#!/usr/bin/python3
"""A one-host server is restarted. Within the undrop window, a table with a materialized view gets a longer TTL, and
old rows are sent.

Right: each old row is either refused for good (a 4xx), or stored and counted by the view. A 503 that never ends is
wrong too.
The control leaves the restart out."""

import time

from rig_rows import CONTROL, run


def scenario(rig):
    rig.serve()
    rig.sql(
        "CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power FLOAT8, PRIMARY KEY (turbine, time)) WITH "
        "(ttl = '30 days')",
        "INSERT INTO fleet VALUES (now(), 't01', 1)",
        "CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', time) AS day, turbine, count(*) AS n FROM "
        "fleet GROUP BY 1, 2",
    )
    rig.compact()
    if not CONTROL:
        rig.serve()
    rig.sql("ALTER TABLE fleet SET (ttl = '1 year')")
    status, _ = rig.patiently(
        "/write?db=d&precision=s", f"fleet,turbine=t01 power=3 {int(time.time()) - 80 * 86400}", seconds=35
    )
    rig.refusal("INSERT INTO fleet VALUES (now() - INTERVAL '90 days', 't01', 2) ON CONFLICT DO NOTHING")
    rows, counted = rig.sql("SELECT (SELECT count(*) FROM fleet), (SELECT sum(n)::bigint FROM daily)")[0]
    return (
        rows != counted or status >= 500,
        f"the table has {rows} rows, and its view counts {counted}; an old line, tried for up to 35 s, got {status}",
    )


run(scenario)
