#!/usr/bin/env python3
"""An INSERT gives NULL for a field with a default, just as a DELETE removes that row. The row then has the default.
Either order leaves the old value or NULL. --control lets the DELETE finish first."""

import threading

from rig_procedures import CONTROL, run


def scenario(rig):
    rig.serve()
    link, cleaner = rig.postgres(), rig.postgres()
    link.must(
        "CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power INT8, quality TEXT DEFAULT 'good', "
        "PRIMARY KEY (turbine, time))"
    )
    for turbine in range(100):
        link.must(f"INSERT INTO fleet VALUES ('2027-01-01', 't{turbine}', 99999, 'bad')")
        thread = threading.Thread(target=cleaner.must, args=["DELETE FROM fleet WHERE power > 5000"])
        thread.start()
        thread.join(None if CONTROL else turbine % 20 / 1000)
        link.must(f"INSERT INTO fleet VALUES ('2027-01-01', 't{turbine}', 800, NULL)")
        thread.join()
    wrong = rig.sql("SELECT count(*) FROM fleet WHERE quality = 'good'")[0][0]
    return wrong > 0, f"{wrong} of 100 rows have the default, though no write left the quality out"


run(scenario)
