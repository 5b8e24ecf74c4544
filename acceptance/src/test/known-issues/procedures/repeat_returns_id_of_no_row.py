#!/usr/bin/python3
"""INSERT ... RETURNING id into a table with a SERIAL column is sent twice under one Idempotency-Key, as after a lost
reply.

Right result: the repeat gets a 409, or the first try's id. The control's table has a plain integer key.
"""

from rig_procedures import CONTROL, run


def scenario(rig):
    rig.serve()
    rig.sql(f"CREATE TABLE farms (id {'INTEGER DEFAULT 1' if CONTROL else 'SERIAL'} PRIMARY KEY, name TEXT)")
    first, repeat = (rig.keyed("INSERT INTO farms (name) VALUES ('marge') RETURNING id", "add-marge") for _ in range(2))
    assert first[0] == 200, first
    stored = rig.sql("SELECT id, name FROM farms")
    wrong = repeat[0] == 200 and repeat[1]["rows"] != first[1]["rows"] or len(stored) != 1
    return (
        wrong,
        f"the first try gave {first[1]['rows']}, the repeat {repeat[0]} {repeat[1].get('rows', '')}, and the "
        f"table has {stored}",
    )


run(scenario)
