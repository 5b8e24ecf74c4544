#!/usr/bin/python3
"""A backup lacks rows that expire while it runs. After `restore --ttl none`, writes at their times get a 503 on
every try.

Trigger: a table has a TTL and a materialized view. Its oldest rows expire between the start of a backup and the copy
of that table.
Right result: every row that was live at the backup's start is back, the view follows an UPDATE, and a write is
stored or gets a 400.
--control lets the backup run without a delay. (Seconds stand for days here, and /admin/compact for the background
work.)
"""

import time

from rig_upkeep import CONTROL, Bucket, Server, run


def scenario():
    bucket = Bucket(20)
    server = Server("server", env=bucket.env)
    server.sql("CREATE DATABASE d")
    server.write("first,k=a v=1 1700000000")
    server.sql(
        "CREATE TABLE t (k TEXT, time TIMESTAMPTZ, v DOUBLE PRECISION, PRIMARY KEY (k, time)) WITH (ttl = '60 "
        "seconds', regions = 1)"
    )
    server.sql(
        "CREATE MATERIALIZED VIEW m AS SELECT date_bin(INTERVAL '1 second', time) AS time, k, sum(v) AS v FROM "
        "t GROUP BY 1, 2"
    )
    now = int(time.time())
    server.write("\n".join(f"t,k=a v=1 {now - age}" for age in range(55)))

    def slow(method, key):
        if method == "PUT" and not CONTROL and not slowed:
            slowed.append(key)
            time.sleep(20)
            server.must("/admin/flush?db=d")
            server.must("/admin/compact?db=d")

    slowed, bucket.before = [], slow
    server.do("backup", "--db=d", "s3://bucket/b")
    server.do("restore", "--db=r", "--ttl=none", "s3://bucket/b")
    [[count]] = server.sql("SELECT count(*) FROM t", "r")
    server.sql("UPDATE t SET v = 2", "r")
    [[wrong]] = server.sql("SELECT count(*) FROM t JOIN m USING (k, time) WHERE t.v <> m.v", "r")
    write = server.retry("/write?db=r&precision=s", f"t,k=b v=1 {now - 50}", 15)
    return (
        wrong > 0 or write[0] == 503 or count != 55,
        f"{count} of 55 rows are back; after an UPDATE {wrong} buckets differ from their rows; a write among "
        f"them gets {write}",
    )


run(scenario)
