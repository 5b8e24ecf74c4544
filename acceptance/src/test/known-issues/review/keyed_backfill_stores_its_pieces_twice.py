#!/usr/bin/python3
"""A large INSERT ... SELECT ... ON CONFLICT DO NOTHING into a table without a key fails after it has stored some
pieces.
It is sent again under the same Idempotency-Key.

Right result: the repeat gets a 409 and stores nothing (http.md, An INSERT under a key). The control leaves out ON
CONFLICT DO NOTHING.
"""

from rig_review import CONTROL, run


def scenario(rig):
    rig.serve()
    rig.sql("CREATE TABLE archive (n BIGINT, share BIGINT)")
    rig.sql(
        "CREATE TABLE readings (time TIMESTAMPTZ, meter TEXT, n BIGINT, parts BIGINT, PRIMARY KEY (meter, "
        "time)) WITH (regions = 1)"
    )
    rig.sql(
        "INSERT INTO readings SELECT to_timestamp(1790000000 + n), 'm1', n, CASE WHEN n = 600000 THEN 0 ELSE 1 "
        "END FROM generate_series(1, 600000) n"
    )
    load = "INSERT INTO archive SELECT n, n / parts FROM readings" + ("" if CONTROL else " ON CONFLICT DO NOTHING")
    replies = [rig.keyed(load, "archive-1")[0] for _ in range(2)]
    [[rows, last]] = rig.sql("SELECT count(*), coalesce(max(n), 0) FROM archive")
    return rows > last, f"the two tries got {replies}, and the table has {rows} rows for {last} readings"


run(scenario)
