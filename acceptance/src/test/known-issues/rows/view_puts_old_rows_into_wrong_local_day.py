#!/usr/bin/python3
"""A materialized view groups by the days of a zone whose offset was not whole hours before 1973 (Seoul had +08:30 in
1960).

Right: the view, and the same query of the table, give what that query gave before the view was made. A refusal is
fine too.
The control's rows are from 1990."""

from rig_rows import CONTROL, run


def scenario(rig):
    rig.serve()
    query = "SELECT (time AT TIME ZONE 'Asia/Seoul')::date AS day, count(*) AS n FROM weather GROUP BY 1"
    rig.sql(
        "CREATE TABLE weather (time TIMESTAMPTZ, mast TEXT, wind FLOAT8, PRIMARY KEY (mast, time))",
        f"INSERT INTO weather SELECT (TIMESTAMP '{1990 if CONTROL else 1960}-01-10' + n * INTERVAL '10 minutes') "
        "AT TIME ZONE 'Asia/Seoul', 'm1', n "
        "FROM generate_series(0, 287) n",
    )
    before = rig.sql(query + " ORDER BY 1")
    if refusal := rig.refusal("CREATE MATERIALIZED VIEW daily AS " + query) or rig.refusal("SELECT * FROM daily"):
        return False, "refused: " + refusal
    rig.compact()
    view, after = rig.sql("SELECT * FROM daily ORDER BY 1"), rig.sql(query + " ORDER BY 1")
    return not before == view == after, f"the query gave {before}; the view gives {view}; the query now gives {after}"


run(scenario)
