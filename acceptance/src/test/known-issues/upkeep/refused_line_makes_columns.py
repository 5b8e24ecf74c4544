#!/usr/bin/python3
"""A line that is refused for lacking a NOT NULL field still adds its unknown fields and tags to the table.

Right result: "a refused line creates none". --control has the line refused for a wrong type.
"""

from rig_upkeep import CONTROL, Server, run


def scenario():
    server = Server("server")
    server.sql("CREATE DATABASE d")
    server.sql("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, power FLOAT8 NOT NULL, PRIMARY KEY (k, time))")
    status, reply = server.retry("/write?db=d", "t,k=a,host=x pwoer=1" + ',power="text"' * CONTROL + " 1")
    assert status == 400, reply
    columns = [row[0] for row in server.sql("DESCRIBE t")]
    return len(columns) != 3, f"the columns are {columns}"


run(scenario)
