#!/usr/bin/python3
"""A Parquet result of a table with 1,000 fields and 12,000 rows breaks off, since its footer outgrows the query's
memory.

Right: a whole file. The control asks for Arrow.
"""

import http.client
import random

from rig_connectors import main


def check(server, control):
    random.seed(1)
    for start in range(0, 12000, 100):
        lines = "\n".join(
            "scada,turbine=t01 " + ",".join(f"f{i}={random.random():.9f}" for i in range(1000)) + f" {row}"
            for row in range(start, start + 100)
        )
        if not any(server.post("/write?db=north", lines)[0] == 204 for _ in range(10)):
            raise RuntimeError("could not load")
    connection = http.client.HTTPConnection("127.0.0.1", server.port, timeout=90)
    connection.request(
        "POST",
        "/sql?db=north&format=" + ("arrow" if control else "parquet"),
        "SELECT * FROM scada",
        {"Tallow-Late-Error": "inline"},
    )
    reply = connection.getresponse()
    try:
        body = reply.read()
    except http.client.IncompleteRead as cut:
        return True, f"it broke off after {len(cut.partial)} bytes: {cut.partial[-116:]}"
    return reply.status != 200, f"{reply.status}, {len(body)} bytes"


main(check)
