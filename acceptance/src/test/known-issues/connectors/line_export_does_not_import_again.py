#!/usr/bin/python3
"""An export as line protocol succeeds, but no line of it can be imported.

Trigger: the table has a DATE, TIMESTAMP, TIME or wide NUMERIC field. The export does not spell these as
collectors.md says.
Right: the file imports to the same rows, or the export refuses the table.
The control has a TEXT field in their place.
"""

from rig_connectors import main

FIELDS = [("DATE", "2027-01-31"), ("TIMESTAMPTZ", "2027-01-31 10:00:00+00"), ("TIME", "10:00:00"), ("NUMERIC", "1.25")]


def check(server, control):
    wrong, last = [], ""
    for number, (kind, value) in enumerate(FIELDS):
        table = f"service{number}"
        server.sql(
            f"CREATE TABLE {table} (time TIMESTAMPTZ, turbine TEXT, due {'TEXT' if control else kind},"
            " PRIMARY KEY (turbine, time))"
        )
        server.sql(f"INSERT INTO {table} VALUES ('2027-01-01', 't01', '{value}')")
        wanted = server.sql("SELECT * FROM " + table)
        if server.run("export", table + ".lp", "--table", table)[0] != 0:
            continue
        server.sql("TRUNCATE " + table)
        printed = server.run("import", table + ".lp")[1]
        if server.sql("SELECT * FROM " + table) != wanted:
            wrong.append(kind)
            last = last or printed
    return wrong, f"exports that succeeded and did not import again: {wrong} {last[:160]}"


main(check)
