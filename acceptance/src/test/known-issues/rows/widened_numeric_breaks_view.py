#!/usr/bin/python3
"""A NUMERIC(5,2) column that a materialized view sums is widened to NUMERIC(10,2), and then gets a larger value.

Right: the ALTER is refused, naming the view, or the view goes on equalling its query.
The control widens the column before the view is made."""

import json

from rig_rows import CONTROL, run


def scenario(rig):
    rig.serve()
    widen = "ALTER TABLE sales ALTER COLUMN price TYPE NUMERIC(10,2)"
    rig.sql(
        "CREATE TABLE sales (time TIMESTAMPTZ, farm TEXT, price NUMERIC(5,2), PRIMARY KEY (farm, time))",
        *[widen][:CONTROL],
        "CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', time) AS day, farm, sum(price) AS price "
        "FROM sales GROUP BY 1, 2",
    )
    if not CONTROL and (refusal := rig.refusal(widen)):
        return False, "refused: " + refusal
    rig.sql("INSERT INTO sales VALUES (now(), 'marge', 12345.67)")
    status, body = rig.patiently("/sql?db=d", "SELECT price::text FROM daily")
    return status != 200 or json.loads(body)["rows"] != [
        ["12345.67"]
    ], f"the table's sum is 12345.67, and the view gives {status} {body}"


run(scenario)
