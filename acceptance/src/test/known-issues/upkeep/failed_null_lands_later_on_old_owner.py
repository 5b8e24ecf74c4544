#!/usr/bin/env python3
"""While storage nodes still run 0.5.0, an INSERT with a NULL gets a 503 as the coordinator pauses. A later query does
not find its row, which appears afterwards. --control upgrades the storage nodes too."""

import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig_upkeep import CONTROL, PORT, TALLOW, Node, release, run

TABLES = [f"state{i}" for i in range(24)]


def attempt(gateway, coordinator, numbers):
    stop, failed = threading.Event(), set()

    def client(table):
        for pattern in itertools.cycle(["{}, NULL", "NULL, {}"]):
            values = pattern.format(next(numbers))
            if gateway.send("/sql?db=d", f"INSERT INTO {table} VALUES ('t', {values})")[0] == 503:
                failed.add(table)
            if stop.is_set():
                return

    def read():
        with ThreadPoolExecutor(24) as pool:
            return list(pool.map(lambda table: gateway.send("/sql?db=d", f"SELECT a, b FROM {table}"), sorted(failed)))

    with ThreadPoolExecutor(24) as clients:
        clients.map(client, TABLES)
        time.sleep(3)
        coordinator.process.send_signal(signal.SIGSTOP)
        stop.set()
    before = read()
    coordinator.process.send_signal(signal.SIGCONT)
    while gateway.sql("SELECT id FROM system.procedures WHERE finished_at IS NULL"):
        time.sleep(0.2)
    return len(failed), sum(early[0] == late[0] == 200 and early != late for early, late in zip(before, read()))


def scenario():
    options = "--host=one", "--copies=1", f"--coordinators=127.0.0.1:{PORT + 10}"
    coordinator = Node("coordinator", 10, "coordinator", *options)
    Node("disk", 20, "disk", *options)
    Node("storage", 30, "storage", *options, tallow=TALLOW if CONTROL else release(5))
    gateway = Node("gateway", 0, "gateway", *options)
    gateway.must("/sql", "CREATE DATABASE IF NOT EXISTS d")
    for table in TABLES:
        gateway.sql(f"CREATE TABLE IF NOT EXISTS {table} (turbine TEXT PRIMARY KEY, a BIGINT, b BIGINT)")
    numbers = itertools.count(1)
    for _ in range(4):
        failed, late = attempt(gateway, coordinator, numbers)
        if late:
            break
    return late > 0, f"{failed} INSERTs got a 503; {late} were absent afterwards, and appeared later"


run(scenario)
