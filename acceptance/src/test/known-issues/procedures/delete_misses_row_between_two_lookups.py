#!/usr/bin/env python3
"""A row always has one of two keys. A DELETE looks each up, finds neither, and removes the turbine's readings.

--control looks both keys up in one subquery."""

import threading
import time

from rig_procedures import CONTROL, run

ABSENT = "NOT EXISTS (SELECT 1 FROM assets WHERE {})"
TESTS = ["id IN (#, -#)"] if CONTROL else ["id = #", "id = -#"]


def scenario(rig):
    rig.serve()
    rig.sql("CREATE TABLE assets (id BIGINT PRIMARY KEY, name TEXT) WITH (regions = 6)")
    rig.sql("INSERT INTO assets SELECT i, 't' || i FROM generate_series(1, 4) i")
    rig.write("\n".join(f"fleet{table},turbine=t01 power=800" for table in range(4)))
    end, counts = time.time() + 40, []

    def repeat(text):
        link = rig.postgres()
        while time.time() < end and "DELETE 1" not in counts:
            link.query(text)
            counts.extend(link.tags)

    orphaned = " AND ".join(ABSENT.format(test) for test in TESTS)
    texts = [f"DELETE FROM fleet{table} WHERE " + orphaned.replace("#", str(table + 1)) for table in range(4)]
    texts.append("UPDATE assets SET id = -id")
    clients = [threading.Thread(target=repeat, args=[text]) for text in texts]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    left = sum(rig.sql(f"SELECT count(*) FROM fleet{table}")[0][0] for table in range(4))
    return left != 4, f"{left} of 4 readings are left after {counts.count('UPDATE 4')} moves, {len(counts)} statements"


run(scenario)
