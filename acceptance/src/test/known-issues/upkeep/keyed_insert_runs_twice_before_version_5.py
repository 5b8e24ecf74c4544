#!/usr/bin/python3
"""In an upgraded cluster that has not turned on version 5, a keyed INSERT takes effect each time that it is repeated.

Trigger: INSERT ... ON CONFLICT DO NOTHING of key columns, with now(), sent twice under one Idempotency-Key. 0.4.0
stores it once.
Right result: one row. The repeat gets the first reply, or is refused.
--control turns version 5 on first.
"""

from rig_upkeep import CONTROL, TALLOW, Server, release, run

INSERT = "INSERT INTO visits (time, turbine) VALUES (now(), 't01') ON CONFLICT DO NOTHING"


def scenario():
    server = Server("server", tallow=release(4))
    server.sql("CREATE DATABASE d")
    server.sql("CREATE TABLE visits (time TIMESTAMPTZ, turbine TEXT, PRIMARY KEY (turbine, time))")
    server.start(TALLOW)
    version = server.do("cluster", "version", "--dir", server.dir, *(["--turn-on"] if CONTROL else []))
    assert f"runs at version {5 if CONTROL else 4}" in version, version
    statuses = [server.send("/sql?db=d", INSERT, headers={"Idempotency-Key": "visit-1"})[0] for _ in range(2)]
    rows = server.sql("SELECT * FROM visits")
    return len(rows) > 1, f"two tries under one key got {statuses}, and the table has {rows}"


run(scenario)
