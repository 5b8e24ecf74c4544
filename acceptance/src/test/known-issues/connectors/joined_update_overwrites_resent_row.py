#!/usr/bin/python3
"""A joined UPDATE gives a row a value from before that row was last written."""

import collections
import threading
import time

from rig_connectors import main


def check(server, control):
    server.sql("CREATE TABLE assets (k TEXT PRIMARY KEY, cap FLOAT8)")
    server.sql("CREATE TABLE fleet (time TIMESTAMPTZ, k TEXT, power FLOAT8, PRIMARY KEY (k, time))")
    update = "UPDATE fleet SET power = least(power, cap) FROM assets WHERE assets.k = fleet.k"
    resent = 801 if control else 800
    end, seen = time.time() + 30, collections.Counter()
    while time.time() < end and seen.total() < 300:
        server.sql("INSERT INTO assets VALUES ('t1', 100)")
        server.write("fleet,k=t1 power=800 1000000000")
        updater = threading.Thread(target=server.sql, args=[update])
        updater.start()
        time.sleep(seen.total() % 10 / 2000)
        server.sql("INSERT INTO assets VALUES ('t1', 500)")
        server.write(f"fleet,k=t1 power={resent} 1000000000")
        updater.join()
        seen[server.sql("SELECT power FROM fleet")[0][0]] += 1
    # The write wins, or it comes first and is cut to 500.
    return seen[100] > 0, f"final values: {dict(seen)}"


main(check)
