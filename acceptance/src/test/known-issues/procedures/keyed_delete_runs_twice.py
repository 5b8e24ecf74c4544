#!/usr/bin/python3
"""A DELETE succeeds under an Idempotency-Key, and the series is loaded again. A repeat then arrives after
keep-results has passed.

Right result: the repeat gets a 409 or the first outcome, and the new rows stay. The control uses TRUNCATE, which
behaves so.
"""

import time

from rig_procedures import CONTROL, run


def scenario(rig):
    rig.serve("--keep-results=3s")
    rig.write("fleet,turbine=t01 power=1 1700000000")
    removal = "TRUNCATE fleet" if CONTROL else "DELETE FROM fleet WHERE turbine = 't01'"
    assert rig.keyed(removal, "clear-t01")[0] == 200
    rig.write("\n".join(f"fleet,turbine=t01 power=2 {1700000000 + n}" for n in range(10)))
    time.sleep(10)
    status, reply = rig.keyed(removal, "clear-t01")
    left = rig.sql("SELECT count(*) FROM fleet")[0][0]
    return (
        left != 10,
        f"the repeat gave {status} {reply.get('command', reply.get('code'))}, and {left} of 10 later rows are left",
    )


run(scenario)
