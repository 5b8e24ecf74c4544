#!/usr/bin/python3
"""Importing over about 330 MB into a table without a key always fails, with most of the rows stored.

Trigger: the import spends one idempotency key on each 32 KB, and a database may have 10,000 in 15 minutes. Running
it again adds the stored rows a second time. One file is enough. To save time, this script imports four at once.
Right: all rows are stored, or the file is refused before any is.
The control gives the table a key.
"""

from concurrent.futures import ThreadPoolExecutor

from rig_connectors import main

ROWS = 88000


def check(server, control):
    key = ", PRIMARY KEY (turbine, time)" if control else ""
    server.sql(f"CREATE TABLE events (time TIMESTAMPTZ, turbine TEXT, message TEXT{key})")

    def load(part):
        with open(server.path(f"events{part}.csv"), "w") as file:
            file.write("time,turbine,message\n")
            file.writelines(f"2027-01-0{part}T00:00:00Z,t{row},{'pitch fault ' * 85}.\n" for row in range(ROWS))
        code, printed = server.run(
            "import", f"events{part}.csv", "--table", "events", env={"TALLOW_JAVA_OPTIONS": "-Xmx400m"}
        )
        stored = server.sql(f"SELECT count(*) FROM events WHERE time = '2027-01-0{part}'")[0][0]
        return code, stored, printed[-170:]

    outcomes = list(ThreadPoolExecutor(4).map(load, range(1, 5)))
    wrong = [outcome for outcome in outcomes if outcome[1] != (ROWS if outcome[0] == 0 else 0)]
    return wrong, f"stored {[outcome[1] for outcome in outcomes]} of {ROWS} rows each; {(wrong or outcomes)[0][2]}"


main(check)
