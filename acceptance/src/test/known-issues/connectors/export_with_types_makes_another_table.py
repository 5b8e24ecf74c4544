#!/usr/bin/python3
"""An export that should make "the same table" makes one with other types, and rounds exact decimals.

Trigger: the table has a NUMERIC field and an INTEGER tag. It is exported with --with-types, or as Parquet, and
imported as a new table. Both commands succeed.
Right: the same values, and the same answers to the same query; or a refusal.
The control has a DOUBLE PRECISION field and a TEXT tag.
"""

from rig_connectors import main


def check(server, control):
    tag, field = ("TEXT", "DOUBLE PRECISION") if control else ("INTEGER", "NUMERIC(20, 6)")
    server.sql(f"CREATE TABLE meters (time TIMESTAMPTZ, meter {tag}, wh {field}, PRIMARY KEY (meter, time))")
    server.sql("INSERT INTO meters VALUES ('2027-01-01', '9', 95.5), ('2027-01-01', '10', 1234567890123.456789)")
    query = "SELECT max(meter)::text, max(wh)::text FROM "
    wanted = server.sql(query + "meters")
    wrong = []
    for kind, options in (("csv", ["--with-types"]), ("parquet", [])):
        refused = (
            server.run("export", "meters." + kind, "--table", "meters", *options)[0]
            or server.run("import", "meters." + kind, "--table", "from_" + kind)[0]
        )
        if not refused and (got := server.sql(query + "from_" + kind)) != wanted:
            types = [column[1] for column in server.sql("DESCRIBE from_" + kind)][1:]
            wrong.append(f"from {kind} {got}, with the types {types}")
    return wrong, f"max(meter), max(wh) is {wanted}; " + ("; ".join(wrong) or "no copy answers otherwise")


main(check)
