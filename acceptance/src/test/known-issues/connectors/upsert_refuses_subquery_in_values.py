#!/usr/bin/python3
"""INSERT ... VALUES with a subquery is refused in some of its forms, though it works in others.

Right: all store their rows, as in PostgreSQL. The control has a constant in place of the subquery.
"""

import psycopg
from rig_connectors import main


def check(server, control):
    server.sql("CREATE TABLE farms (name TEXT PRIMARY KEY, id INTEGER); INSERT INTO farms VALUES ('marge', 7)")
    server.sql("CREATE TABLE turbines (name TEXT PRIMARY KEY, farm INTEGER)")
    farm = "7" if control else "(SELECT id FROM farms WHERE name = 'marge')"
    refused = []
    with psycopg.connect(server.dsn, autocommit=True) as c:
        for i, end in enumerate(
            [
                "",
                ", ('u', 1)",
                "RETURNING name",
                "ON CONFLICT DO NOTHING",
                ", ('v', 1) RETURNING name",
                ", ('w', 1) ON CONFLICT DO NOTHING",
                "ON CONFLICT (name) DO UPDATE SET farm = excluded.farm",
            ]
        ):
            try:
                c.execute(f"INSERT INTO turbines VALUES ('t{i}', {farm}) {end}")
            except psycopg.NotSupportedError:
                refused.append(end)
    return refused, f"refused with these endings: {refused}"


main(check)
