#!/usr/bin/python3
"""The import takes a Parquet file's durations for seconds, whatever their unit.

Trigger: pyarrow has written a stop of ten minutes as duration[us], its type for Python's timedelta. The table's
column is an INTERVAL.
Right: ten minutes, or a refusal that stores nothing, as for integers that go to a timestamp or a date.
Control: the same stop as duration[s].
"""

import base64
import zlib

from rig_everyday import CONTROL, run

MICROSECONDS = """
eJyFUstKw0AUvRlLrOCiFickkEVBGiiktYqFKnVx05dig23EFpc1DbFobUyjhYJ/0A/wA/wNQXDjJ/g5ziRpK4h4FnNnTu459xBuG609mqAput2ihEIaI
KnC+/PbS1MECj
RNJZ3xKSpSUQWAjQxhJxEEAr9UjY8d9u1flVIpgSxO7Btn1KcJRmSJnAiGIye73ZpvqTqEJpxdnwRjz3MGIBFFVXQNVKYugZhSIgElEpEG0p1W1pI5neU
BSvj4FCuVnKho
wMf+lC0cl8pXQQv+lkqfgkS0pPQlgKLKm2hZ572jKLk8J7scZeToYIQzxCkaLjYQXay6IWcYiCa/VBFPQ2JVMboa5vJtzmLT+kU9FvEHLmHzztmgeTi1m
93bUOdykyteI7
gsj9Hh0ibvr8XmS5POuLOYvIoezz+xvOveJcajTe67yB1RYX9o2e1atZg/Bjnj9f2HRyfI256X7/v+eJp5cvzJcHyf2T8oFAtFRWerwLdhjf3aNlu7b6L
yfz8="""
SECONDS = """
eJyFUtFKwlAY/neSZdCFiWdssIvdOBCmWSRY2MU/NYsctUValzbHkrIttQShN/ABeoBeI+iyR+hxOmebGkH0XZz/nG//930/4z9HZ4emaIbm2pRQyAKkV
fh4eX9tiUCBZq
lkMD5DRSqqALChEXYSQSDwW3XFvzD8p1JqFZDFsXvrDXs0xYg8kVOTwdDL59rzLdWITTi7Pp4EYej1QSKKqhg6qExdATGjxAJKJCL1pXu9qqcLBpsHKOH
xGVZqBVHRgcf+
lC0cl8o3QZ/8LZU+BYnoaelLAEWVN9FxzroH8eTynGxzVJHDxhiniFM0fTxC9LHuR5xpIlr8Ukc8iYhVxfhqWsu3NUtMmxfNRMQfuITLO2f91v7UbXXuI
p3PTa55XcBG0+
bSFu9vJOZLEzuwF8mr0ZP8Yye86V5iEm1x38XcMRX1R5adjtNI+EOQtbA3enzyJkU3DIu90SiYas/eaDwIHrTdvVK5VFYMtgp8G9bYrz1na/cNwAt+Rw=
="""


def scenario(rig):
    rig.sql("CREATE TABLE stops (time TIMESTAMPTZ PRIMARY KEY, stopped INTERVAL)")
    code, said = rig.load(
        "stops.parquet", zlib.decompress(base64.b64decode(SECONDS if CONTROL else MICROSECONDS)), "--table", "stops"
    )
    stored = [row[0] for row in rig.sql("SELECT stopped::text FROM stops")]
    return stored != ([] if code else ["00:10:00"]), f"exit code {code} ({said}); ten minutes were stored as {stored}"


run(scenario)
