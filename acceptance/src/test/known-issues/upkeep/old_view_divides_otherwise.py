#!/usr/bin/python3
"""A view that 0.4.0 made gives other values after the upgrade.

Trigger: the view computes with an unsigned column and a quoted number, as tools write that fill parameters into the
text: wh / '1000'.
Right result: "Existing views keep their old results".
--control writes the number without quotes.
"""

from rig_upkeep import CONTROL, TALLOW, Server, release, run

QUERY = "SELECT wh / {} AS kwh FROM meters"


def scenario():
    server = Server("server", tallow=release(4))
    server.sql("CREATE DATABASE d")
    server.write("meters,farm=marge wh=2500u 1700000000")
    server.sql("CREATE VIEW energy AS " + QUERY.format("1000" if CONTROL else "'1000'"))
    before = server.sql("SELECT * FROM energy")
    server.start(TALLOW)
    after = server.sql("SELECT * FROM energy")
    return after != before, f"the view gave {before} on 0.4.0, and gives {after} now"


run(scenario)
