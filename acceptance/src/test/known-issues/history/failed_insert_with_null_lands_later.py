#!/usr/bin/env python3
"""A plain INSERT with a NULL gets a 503 as the coordinators pause. A later query does not find its row, which
appears once they are back. --control gives 0 in place of the NULL."""

import itertools
import signal
import threading
import time

from rig_history import CONTROL, run

TABLES = [f"state{i}" for i in range(24)]
COORDINATORS = [f"coordinator-{i}" for i in (1, 2, 3)]


def attempt(rig, numbers):
    stop, failed = threading.Event(), {}

    def client(table):
        for turn in itertools.count():
            n, empty = next(numbers), 0 if CONTROL else "NULL"
            values = f"{n}, {empty}" if turn % 2 else f"{empty}, {n}"
            if rig.send("/sql?db=d", f"INSERT INTO {table} VALUES ('t', {values})")[0] == 503:
                failed[table] = n
            if stop.is_set():
                return

    threads = [threading.Thread(target=client, args=[table]) for table in TABLES]
    [thread.start() for thread in threads]
    time.sleep(3)
    rig.signal(signal.SIGSTOP, *COORDINATORS)
    stop.set()
    [thread.join() for thread in threads]
    reads = [("/sql?db=d", f"SELECT a, b FROM {table}") for table in failed]
    before = rig.together(*reads) if reads else []
    rig.signal(signal.SIGCONT, *COORDINATORS)
    while rig.sql("SELECT id FROM system.procedures WHERE finished_at IS NULL"):
        time.sleep(0.2)
    return len(failed), sum(status == 200 and body != rig.must(*read) for read, (status, body) in zip(reads, before))


def scenario(rig):
    rig.cluster()
    for table in TABLES:
        rig.sql(f"CREATE TABLE IF NOT EXISTS {table} (turbine TEXT PRIMARY KEY, a BIGINT, b BIGINT)")
    numbers = itertools.count(1)
    for _ in range(3):
        failed, late = attempt(rig, numbers)
        if late:
            break
    return late > 0, f"{failed} INSERTs got a 503; {late} were absent afterwards, and appeared later"


run(scenario)
