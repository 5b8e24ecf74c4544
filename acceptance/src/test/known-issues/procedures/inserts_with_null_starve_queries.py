#!/usr/bin/env python3
"""Without any fault, queries get 503s while a few clients keep inserting rows whose NULLs clear values.
--control has those clients make the same changes by an upsert that reads the stored rows."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from rig_procedures import CONTROL, run

UPSERT = " ON CONFLICT (turbine) DO UPDATE SET a = EXCLUDED.a, b = EXCLUDED.b WHERE state.a IS DISTINCT FROM EXCLUDED.a"


def scenario(rig):
    rig.serve()
    rig.sql("CREATE TABLE state (turbine TEXT PRIMARY KEY, a BIGINT, b BIGINT) WITH (regions = 128)")
    end, replies = time.time() + 60, []

    def insert(client):
        for values in itertools.cycle(["1, NULL", "NULL, 1"]):
            rows = ", ".join(f"('t{client}-{i}', {values})" for i in range(1000))
            rig.send("/sql?db=d", f"INSERT INTO state VALUES {rows}{UPSERT if CONTROL else ''}")
            if time.time() > end:
                return

    def query(_):
        while (start := time.time()) < end:
            status, body = rig.send("/sql?db=d", "SELECT count(*) FROM state")
            replies.append((time.time() - start, status == 503 and "not serving" in body))
            time.sleep(0.1)

    with ThreadPoolExecutor(9) as pool:
        pool.map(insert, range(3))
        pool.map(query, range(6))
    failed, median = sum(refused for _, refused in replies), sorted(replies)[len(replies) // 2][0]
    return failed > 0, f"{failed} of {len(replies)} queries got a 503; the median took {median:.2f} s"


run(scenario)
