#!/usr/bin/python3
"""An import passes its check of UNIQUE, and then fails with most of the file stored.

Trigger: (1) a row takes a value that a later row of the file gives up, so the end state is valid; or (2) the file
lacks one column of a UNIQUE of two, which has a default, and its last row repeats the first one's value.
Right: all of the file is stored, or none. The control's values are all new and distinct.
"""
from rig_connectors import main


def check(server, control):
    server.sql("CREATE TABLE moved (k INTEGER PRIMARY KEY, u INTEGER UNIQUE)")
    server.sql("INSERT INTO moved SELECT g, g FROM generate_series(1, 5000) g")
    server.sql("CREATE TABLE pair (k INTEGER PRIMARY KEY, farm TEXT DEFAULT 'marge', u INTEGER, UNIQUE (farm, u))")
    faulty, seen = False, []
    for table, odd in (("moved", {3000: 5000}), ("pair", {5000: 10001})):
        odd = {} if control else odd
        server.save("a.csv", "k,u\n" + "".join(f"{k},{odd.get(k, 10000 + k)}\n" for k in range(1, 5001)))
        code, printed = server.run("import", "a.csv", "--table", table, "--separator", ",")
        stored = server.sql(f"SELECT count(*) FROM {table} WHERE u <> k")[0][0]
        faulty |= stored != (0 if code else 5000)
        seen.append(f"{table}: exit {code}, {stored} of 5000 stored ({printed[-90:]})")
    return faulty, "; ".join(seen)


main(check)
