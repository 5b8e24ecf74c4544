#!/usr/bin/python3
"""While a block reloads a table, a collector writes a line to the block's tallow:staged: name, which system.regions
shows. The block then commits.

Right result: the line is refused, or the commit fails. The table never has the line's row. The control leaves the
line out.
"""

from rig_procedures import CONTROL, run


def scenario(rig):
    rig.serve()
    rig.sql("CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power FLOAT8, PRIMARY KEY (turbine, time))")
    session = rig.postgres()
    session.must("BEGIN", "TRUNCATE fleet", "INSERT INTO fleet VALUES ('2027-01-01', 'own', 1)")
    name = next(
        cell
        for row in rig.sql("SELECT * FROM system.regions")
        for cell in row
        if str(cell).startswith("tallow:staged:")
    )
    status = None if CONTROL else rig.send("/write?db=d&precision=s", f"{name},turbine=foreign power=2 1700000000")[0]
    error = session.attempt("COMMIT")
    reply = rig.send("/sql?db=d", "SELECT turbine, power FROM fleet")
    return (
        reply[0] == 500 or "foreign" in reply[1],
        f"the line got {status}, the commit {error or 'succeeded'}, and the table gives {reply[0]} "
        f"{reply[1][-45:].strip()}",
    )


run(scenario)
