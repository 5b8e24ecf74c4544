#!/usr/bin/python3
"""An import into a table without a key stops half-way when the gateway is killed and restarted.

Trigger: the server is killed while the import runs, and is back within seconds. The repeat of the interrupted INSERT
gets a 409, and the import gives up. Running it again would add the stored rows a second time.
Right: every row is stored once (import-export.md: it retries "for a minute through failovers and restarts").
Four imports run at once, so that the kill is likely to meet a statement. The control gives the table a key.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig_connectors import main

ROWS = 200000


def check(server, control):
    server.save(
        "events.csv",
        "time,turbine,code\n" + "".join(f"2027-01-01T00:00:00.{row:06}Z,t{row % 50},{row}\n" for row in range(ROWS)),
    )
    key = ", PRIMARY KEY (turbine, time)" if control else ""
    for attempt in range(4):
        tables = [f"events{attempt}{number}" for number in range(4)]
        for table in tables:
            server.sql(f"CREATE TABLE {table} (time TIMESTAMPTZ, turbine TEXT, code BIGINT{key})")
        pool = ThreadPoolExecutor(4)
        running = [
            pool.submit(server.run, "import", "events.csv", "--table", table, env={"TALLOW_JAVA_OPTIONS": "-Xmx300m"})
            for table in tables
        ]
        for table, each in zip(tables, running):
            while not each.done() and not server.sql(f"SELECT 1 FROM {table} LIMIT 1"):
                time.sleep(0.05)
        server.process.kill()
        server.process.wait()
        server.start()
        pool.shutdown()
        for table, each in zip(tables, running):
            code, printed = each.result()
            stored = server.sql("SELECT count(*) FROM " + table)[0][0]
            if code != 0 or stored != ROWS:
                return (
                    True,
                    f"restart {attempt + 1}: {stored} of {ROWS} rows are stored, exit code {code}: {printed[-200:]}",
                )
    return False, "16 imports went through a restart each"


main(check)
