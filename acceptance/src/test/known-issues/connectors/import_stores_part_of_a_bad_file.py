#!/usr/bin/python3
"""One bad cell stops an import after thousands of rows are stored, and the error names no line.

Trigger: the cell is in a NUMERIC column of an existing table.
Right: nothing is stored (import-export.md: "reads and checks the whole file before it writes anything").
The control declares the column DOUBLE PRECISION.
"""

from rig_connectors import main


def check(server, control):
    kind = "DOUBLE PRECISION" if control else "NUMERIC(10, 2)"
    server.sql(f"CREATE TABLE prices (time TIMESTAMPTZ, area TEXT, eur {kind}, PRIMARY KEY (area, time))")
    rows = (f"2027-01-01T10:00:00Z,n{row},{'Bad' if row == 4000 else 80.5}\n" for row in range(5000))
    server.save("prices.csv", "time,area,eur\n" + "".join(rows))
    code, printed = server.run("import", "prices.csv", "--table", "prices")
    stored = server.sql("SELECT count(*) FROM prices")[0][0]
    return stored > 0, f"{stored} of 5000 rows are stored, exit code {code}: {printed[-150:]}"


main(check)
