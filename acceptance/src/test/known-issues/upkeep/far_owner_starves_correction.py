#!/usr/bin/env python3
"""One of two owners is 0.3 s away. A DELETE with a subquery of a table that a collector writes to never ends.

The collector writes only new rows, which the statement does not read. --control leaves the delay out.
It runs in a network namespace of its own."""

import contextlib
import os
import queue
import socket
import subprocess
import sys
import threading
import time

if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], dict(os.environ, IN_OWN_NETWORK="1"))

from rig_upkeep import CONTROL, PORT, Node, run  # noqa: E402

OPTIONS = f"--coordinators=127.0.0.1:{PORT + 10}", "--copies=1", "--host=one"
DELAY = [0]
OLD = "time < '2024-01-01'"


def spawn(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


def pump(source, sink):
    waiting = queue.Queue()

    def deliver():
        with contextlib.suppress(OSError):
            for due, data in iter(waiting.get, None):
                time.sleep(max(0, due - time.time()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    spawn(deliver)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            waiting.put((time.time() + DELAY[0], data))
    waiting.put(None)


def proxy(port):
    listener = socket.create_server(("127.0.0.2", port))
    while True:
        near = listener.accept()[0]
        try:
            far = socket.create_connection(("127.0.0.3", port))
        except OSError:
            near.close()
            continue
        spawn(pump, near, far)
        spawn(pump, far, near)


def scenario():
    subprocess.run("ip link set lo up".split(), check=True)
    for port in range(PORT + 30, PORT + 34):
        spawn(proxy, port)
    Node("far", 30, "storage", "--address=127.0.0.2", "--listen=127.0.0.3", *OPTIONS)
    roles = {10: "coordinator", 20: "disk", 40: "storage", 0: "gateway"}
    *_, gateway = (Node(f"{role}{port}", port, role, *OPTIONS) for port, role in roles.items())
    gateway.must("/sql", "CREATE DATABASE d")
    while len(gateway.sql("SELECT 1 FROM system.nodes WHERE role = 'storage'")) < 2:
        time.sleep(0.2)
    time.sleep(5)
    gateway.sql("CREATE TABLE fleet (time TIMESTAMPTZ, k TEXT, n BIGINT, PRIMARY KEY (k, time)) WITH (regions = 4)")
    gateway.write("\n".join(f"fleet,k=t{n} n={n}i 1700000000" for n in range(20)))
    DELAY[0] = 0 if CONTROL else 0.15

    def collect():
        for _ in range(200):
            gateway.send("/write?db=d", "fleet,k=t1 n=100i")
            time.sleep(0.5)

    spawn(collect)
    began = time.time()
    reply = gateway.send(
        "/sql?db=d", f"DELETE FROM fleet WHERE {OLD} AND k IN (SELECT k FROM fleet WHERE {OLD} AND n < 5)"
    )
    took = time.time() - began
    left = gateway.sql(f"SELECT count(*) FROM fleet WHERE {OLD}")[0][0]
    return reply[0] != 200 or left != 15, f"after {took:.1f} s: {reply}; {left} of 20 rows are left, and 15 should be"


run(scenario)
