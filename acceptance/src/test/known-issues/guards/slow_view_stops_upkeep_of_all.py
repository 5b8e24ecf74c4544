#!/usr/bin/python3
"""One tenant's slow materialized view stops all compactions and views of every storage node, even after the view is
dropped.

Trigger: a view whose expression takes some milliseconds a row (a logarithm with 900 digits), over 100,000 rows. It
is dropped after 5 s.
Right: another tenant's small view fills, as it does within seconds otherwise. Refusing the slow view is right too.
--control uses a logarithm of doubles.
"""

import time

from rig_guards import run


def scenario(cluster, control):
    tokens = {db: cluster.tenant(db) for db in ("north", "south")}
    for db, token in tokens.items():
        cluster.sql(
            "CREATE TABLE g (time TIMESTAMPTZ, k TEXT, v DOUBLE PRECISION, PRIMARY KEY (k, time)) WITH (regions = 6)",
            db,
            token,
        )
        cluster.sql(
            "INSERT INTO g SELECT TIMESTAMPTZ '2025-01-01' + n * INTERVAL '1 second', 'k' || n % 60, n FROM "
            "generate_series(1, 100000) AS n",
            db,
            token,
        )
        cluster.must("/admin/flush?db=" + db, "", token)
    view = "CREATE MATERIALIZED VIEW hours AS SELECT date_bin('1 hour', time) AS t, k, {} FROM g GROUP BY 1, 2"
    cluster.attempt(
        view.format(f"count(*) FILTER (WHERE ln({'v' if control else 'v::numeric(1000, 900)'} + 1) > 0)"),
        "north",
        tokens["north"],
    )
    time.sleep(5)
    cluster.sql("DROP MATERIALIZED VIEW IF EXISTS hours", "north", tokens["north"])
    cluster.sql(view.format("count(*)"), "south", tokens["south"])
    began = time.time()
    while (
        filled := cluster.sql("SELECT filled FROM system.rollups", "south", tokens["south"])[0][0]
    ) != 1 and time.time() < began + 90:
        time.sleep(1)
    return (
        filled != 1,
        f"{time.time() - began:.0f} s after north's view was dropped, south's view was filled to {filled}",
    )


run(scenario)
