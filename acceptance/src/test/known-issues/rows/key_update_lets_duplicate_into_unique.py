#!/usr/bin/python3
"""One client changes a row's primary key again and again. Another tries to insert that row's value of a UNIQUE column.

Right: every such INSERT is refused, since some row has the value at all times. The control updates a field, not the
key."""

import time
from concurrent.futures import ThreadPoolExecutor

from rig_rows import CONTROL, run


def scenario(rig):
    rig.serve()
    rig.sql(
        "CREATE TABLE assets (id INTEGER PRIMARY KEY, serial_no TEXT UNIQUE, n INTEGER) WITH (regions = 8)",
        "INSERT INTO assets VALUES (1, 'SN-1', 0)",
    )
    end, tries = time.time() + 60, 0

    def update():
        while time.time() < end:
            rig.refusal(f"UPDATE assets SET {'n = n + 1' if CONTROL else 'id = id + 1'} WHERE id > 0")

    with ThreadPoolExecutor() as pool:
        updates = pool.submit(update)
        while time.time() < end:
            tries += 1
            if not rig.refusal("INSERT INTO assets VALUES (-1, 'SN-1', 0)"):
                end = 0
        updates.result()
    rows = rig.sql("SELECT id, serial_no FROM assets")
    return len(rows) != 1, f"after {tries} INSERTs the table has {rows}"


run(scenario)
