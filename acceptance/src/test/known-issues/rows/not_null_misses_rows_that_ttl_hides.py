#!/usr/bin/python3
"""A TTL is shortened, a column is declared NOT NULL, and the longer TTL is restored within the undrop window.

Right: one of the statements is refused, or the column has no NULL. The control never shortens the TTL."""

from rig_rows import CONTROL, run


def scenario(rig):
    rig.serve()
    rig.sql(
        "CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power FLOAT8, wind FLOAT8, PRIMARY KEY (turbine, time))",
        "INSERT INTO fleet VALUES (now(), 't01', 1, 1), (now() - INTERVAL '90 days', 't01', NULL, 2)",
    )
    for action in ["SET (ttl = '30 days')", "ALTER COLUMN power SET NOT NULL", "SET (ttl = 'none')"][CONTROL:]:
        if refusal := rig.refusal("ALTER TABLE fleet " + action):
            return False, "refused: " + refusal
    nulls = rig.sql("SELECT count(*) FROM fleet WHERE power IS NULL")[0][0]
    return nulls > 0, f"the NOT NULL column has {nulls} NULL"


run(scenario)
