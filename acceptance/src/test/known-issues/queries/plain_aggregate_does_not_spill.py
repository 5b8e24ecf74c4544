#!/usr/bin/python3
"""A count or a sum on the gateway is refused for lack of memory, and does not use the disk.

Trigger: GROUP BY over a join of two large tables, with 600,000 groups of one row. They count 3.6 of the 8 million
values allowed.
Right: the answer, since "aggregates on the gateway" go to disk and only one group must fit in memory.
The control asks for mode() instead, with which the same groups do go to disk.
"""

from rig_queries import CONTROL, run


def scenario(rig):
    rig.serve("400m")
    rig.sql("CREATE TABLE fleet (time TIMESTAMP, turbine TEXT, event TEXT, PRIMARY KEY (turbine, time))")
    for first in range(0, 600_000, 10_000):
        rig.sql(
            "INSERT INTO fleet SELECT to_timestamp(1767225600 + n), 't' || n % 50, md5(n::text) FROM "
            f"generate_series({first}, {first + 9_999}) n"
        )
    rows = rig.sql_or_none(f"""SELECT count(*), max(n) FROM (
        SELECT a.event, turbine, {"mode() WITHIN GROUP (ORDER BY length(b.event))" if CONTROL else "count(*)"} AS n
        FROM fleet a JOIN fleet b USING (turbine, time) GROUP BY 1, 2) events""")
    return rows is None or rows[0][
        0
    ] != 600_000, "the query was refused" if rows is None else f"the query found {rows[0][0]} groups"


run(scenario)
