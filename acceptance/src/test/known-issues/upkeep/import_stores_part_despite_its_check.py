#!/usr/bin/python3
"""An import passes its check, and then fails with a part of the file stored.

Trigger: a row at a time that stays closed after a longer TTL, since the table has a materialized view.
Right result: the check "covers an existing table's types, NOT NULL, UNIQUE and TTL", so nothing is stored.
--control has a live time.
"""

import time

from rig_upkeep import CONTROL, Server, path, run


def scenario():
    server = Server("server")
    server.sql("CREATE DATABASE d")

    def load(table, lines):
        with open(path("rows.csv"), "w") as file:
            file.write("\n".join(lines) + "\n")
        code, _ = server.command("import", path("rows.csv"), "--db", "d", "--table", table)
        return code, server.sql(f"SELECT count(*) FROM {table} WHERE k > 0")[0][0]

    server.sql("CREATE TABLE t (k INT, time TIMESTAMPTZ, v FLOAT8, PRIMARY KEY (k, time)) WITH (ttl = '10 days')")
    server.sql("CREATE MATERIALIZED VIEW m AS SELECT time::date, k, sum(v) FROM t GROUP BY 1, 2")
    server.sql("INSERT INTO t VALUES (0, now(), 1)")
    server.sql("ALTER TABLE t SET (ttl = '100 days')")
    now = int(time.time())
    code, rows = load("t", ["time,k,v", f"{now},1,1", f"{now - 86400 * (2 if CONTROL else 40)},1,2"])
    return bool(code and rows), f"exit code {code}, with {rows} rows stored"


run(scenario)
