#!/usr/bin/python3
"""Five transactions each meet something that docs/migrations.md does not count as a conflict.

Right result: all commit. The other client may wait instead. The control leaves the other client out.
"""

from rig_procedures import CONTROL, run

ADD = "INSERT INTO farms (mw) VALUES (2)"
CASES = {
    "an update of another row": ([ADD], "BEGIN; UPDATE farms SET mw = 5 WHERE id = 1; COMMIT"),
    "FOR SHARE of another row": ([ADD], "BEGIN; SELECT * FROM farms WHERE id = 1 FOR SHARE; COMMIT"),
    "ALTER DATABASE": (["UPDATE farms SET mw = 6"], "ALTER DATABASE d SET (max_series = 100000)"),
    "a change that was rolled back": (
        [ADD, "SAVEPOINT s", "ALTER TABLE fleet ADD COLUMN x INT", "ROLLBACK TO s"],
        "ALTER TABLE fleet RENAME COLUMN power TO kw",
    ),
    "another column beside a view": (
        ["ALTER TABLE fleet ADD COLUMN y INT", "CREATE VIEW v AS SELECT y FROM fleet"],
        "ALTER TABLE fleet ADD COLUMN z INT",
    ),
}


def scenario(rig):
    rig.serve()
    rig.write("fleet,turbine=t1 power=1 1700000000")
    session, other, failed = rig.postgres(), rig.postgres(), []
    other.must("SET lock_timeout = '1s'", "CREATE TABLE farms (id SERIAL PRIMARY KEY, mw INT)", ADD)
    for name, (own, beside) in CASES.items():
        session.must("BEGIN", *own)
        if not CONTROL:
            other.attempt(beside)
        if error := session.attempt("COMMIT"):
            failed.append(f"{name}: {error[:5]}")
    return bool(failed), f"{len(failed)} of {len(CASES)} commits failed {failed}"


run(scenario)
