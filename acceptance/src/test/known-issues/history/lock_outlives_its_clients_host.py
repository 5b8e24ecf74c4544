#!/usr/bin/python3
"""A PostgreSQL client inserts into a table with a serial column, in a transaction. Before it commits, its host is
cut off for 5 s,
and the client dies meanwhile. The gateway thus never hears of its end, as after a loss of power. The host then returns.

Right: others can insert again. "Within 60 s of the last fault ... no lock stays held" (docs/guarantees.md).
In the control the client dies just before the cut. The script needs root, `ip` and `nft`.
"""

import subprocess
import sys
import time

from rig_history import CONTROL, PORT, run

CLIENT = """
import os, psycopg2, socket, struct, sys, time
session = psycopg2.connect(host="10.77.0.1", port=sys.argv[1], dbname="d", user="any")
link = socket.socket(fileno=os.dup(session.fileno()))
link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))   # so that its kernel forgets the
connection when it dies
session.cursor().execute("INSERT INTO farms (name) VALUES ('marge')")
print("inserted", flush=True)
time.sleep(100)
"""


def scenario(rig):
    rig.hosts(3)
    rig.sql("CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT)")
    client = rig.processes["client"] = subprocess.Popen(
        ["nsenter", "--net=/run/netns/" + rig.namespaces[3], sys.executable, "-c", CLIENT, str(PORT + 1)],
        stdout=subprocess.PIPE,
    )
    assert client.stdout.readline() == b"inserted\n"
    time.sleep(1)
    if not CONTROL:
        rig.cut(3, [1, 2])
    client.kill()
    client.wait()
    rig.cut(3, [1, 2])
    time.sleep(5)
    rig.cut(3)
    begun = time.monotonic()
    while (reply := rig.send("/sql?db=d", "INSERT INTO farms (name) VALUES ('homer')", gateway=2))[
        0
    ] != 200 and time.monotonic() - begun < 100:
        time.sleep(0.5)
    waited = time.monotonic() - begun
    print(
        "locks:",
        rig.sql("SELECT name, granted FROM system.session_locks"),
        "running statements:",
        rig.sql("SELECT count(*) - 1 FROM system.queries"),
    )
    return waited > 60, f"{waited:.1f} s after the fault, an INSERT got {reply}"


run(scenario)
