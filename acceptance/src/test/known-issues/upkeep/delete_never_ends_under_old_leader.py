#!/usr/bin/python3
"""During an upgrade, a new gateway's large DELETE with a slow subquery is rolled back again and again,
if a collector writes to its table, and leader and owner both run 0.5.0. --control has the new release."""

import threading
import time

import psycopg2
from rig_upkeep import CONTROL, TALLOW, Cluster, Node, release, run

SLOW = "SELECT max(length(md5(a.turbine || a.power || g))) FROM fleet a, generate_series(1, {}) g"


def scenario():
    cluster = Cluster("c", 0, "--coordinators=1", "--storage=1", tallow=TALLOW if CONTROL else release(5))
    port = next(node["port"] for name, node in cluster.nodes().items() if name.startswith("coordinator"))
    gateway = Node("new", 90, "gateway", f"--coordinators=127.0.0.1:{port}")
    gateway.must("/sql", "CREATE DATABASE d")
    for part in range(8):
        gateway.write("\n".join(f"fleet,turbine=t{part} power={i % 30} {i}" for i in range(50_000)))
    gateway.sql("DELETE FROM fleet WHERE power < 0")
    size, took = 1, 0
    while took < 1.5:
        size *= 2
        gateway.sql(SLOW.format(1))
        start = time.time()
        gateway.sql(SLOW.format(size))
        took = time.time() - start
    link = psycopg2.connect(f"host=127.0.0.1 port={gateway.port + 1} dbname=d user=any")
    link.autocommit = True
    cursor = link.cursor()
    cursor.execute("SET statement_timeout = '40s'")
    stop = threading.Event()

    def collect():
        while not stop.wait(0.2):
            gateway.write("fleet,turbine=live power=99 1")

    collector = threading.Thread(target=collect, daemon=True)
    collector.start()
    start = time.time()
    try:
        cursor.execute(f"DELETE FROM fleet WHERE power < ({SLOW.format(size)})")
        faulty, outcome = False, cursor.statusmessage
    except psycopg2.Error as error:
        faulty, outcome = True, str(error).strip()
    stop.set()
    collector.join()
    tries = gateway.sql("SELECT type, state, count(*) FROM system.procedures GROUP BY 1, 2")
    return faulty, f"the subquery takes {took:.1f} s; after {time.time() - start:.0f} s: {outcome}; {tries}"


run(scenario)
