#!/usr/bin/python3
"""An import reports three rows and keeps one, because it compares the spelling of a DATE key and not its value.

Trigger: the table's key has a DATE, and the file's cells there also have a clock. An INTEGER key spelled 7 and 07
does the same.
Right: the import stops, as for any rows that differ and share a key. constraints.md also says that a date "must be
written as 2027-01-31".
The control leaves the clocks out, and is refused as it should be.
"""

from rig_connectors import main


def check(server, control):
    server.sql("CREATE TABLE daily (farm TEXT, day DATE, mwh DOUBLE PRECISION, PRIMARY KEY (farm, day))")
    rows = [f"marge,2027-01-31{'' if control else f' 1{hour}:00'},{hour + 1}\n" for hour in range(3)]
    server.save("daily.csv", "farm,day,mwh\n" + "".join(rows))
    code, printed = server.run("import", "daily.csv", "--table", "daily")
    stored = server.sql("SELECT count(*) FROM daily")[0][0]
    return code == 0, f"{stored} of 3 different rows are stored, exit code {code}: {printed[:150]}"


main(check)
