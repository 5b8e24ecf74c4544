#!/usr/bin/python3
"""One tenant's slow materialized view keeps its regions from flushing. No log can then be trimmed, and every
tenant's writes stop.

Trigger: a view whose expression takes some milliseconds a row, over 100,000 rows, and one more write to its table.
Another tenant then writes 1 GB over the same few rows. The cluster has 1.5 GB of disk, a tmpfs in a private mount
namespace.
Right: all of the other tenant's writes succeed, since their log is trimmed. Refusing the slow view is right too.
--control uses a logarithm of doubles.
"""

import base64
import os
import subprocess
import sys
import tempfile
import time

from rig_guards import run


def scenario(cluster, control):
    north, south = cluster.tenant("north"), cluster.tenant("south")
    cluster.sql(
        "CREATE TABLE g (time TIMESTAMPTZ, k TEXT, v DOUBLE PRECISION, PRIMARY KEY (k, time)) WITH (regions = 6)",
        token=north,
    )
    cluster.sql(
        "INSERT INTO g SELECT TIMESTAMPTZ '2025-01-01' + n * INTERVAL '1 second', 'k' || n % 60, n FROM "
        "generate_series(1, 100000) AS n",
        token=north,
    )
    cluster.must("/admin/flush?db=north", "", north)
    cluster.attempt(
        "CREATE MATERIALIZED VIEW hours AS SELECT date_bin('1 hour', time) AS t, k, count(*) FILTER "
        f"(WHERE ln({'v' if control else 'v::numeric(1000, 900)'} + 1) > 0) FROM g GROUP BY 1, 2",
        token=north,
    )
    time.sleep(4)
    cluster.must("/write?db=north", "\n".join(f"g,k=k{n} v=1" for n in range(60)), north)
    body = "\n".join(f'm,k=k{n} s="{base64.b64encode(os.urandom(7500)).decode()}" 1' for n in range(200))
    written, progress, reply = 0, time.time(), None
    while written < 1000 and time.time() < progress + 40:
        reply = cluster.send("/write?db=south", body, south)
        if reply[0] == 204:
            written, progress = written + 2, time.time()
    small = cluster.send("/write?db=south", "\n".join(f'm,k=k{n} s="y" 2' for n in range(20)), south)
    return (
        written < 1000,
        f"south wrote {written} of 1000 MB, and then nothing for {time.time() - progress:.0f} s; a small write "
        f"got {small[0]} {small[1][:140]}",
    )


if "ON_SMALL_DISK" not in os.environ:
    with tempfile.TemporaryDirectory(prefix="tallow-") as folder:
        if subprocess.call(["unshare", "-rm", "true"]) != 0:
            print("could not run: no private mount namespace")
            sys.exit(2)
        code = subprocess.call(
            [
                "unshare",
                "-rm",
                "sh",
                "-c",
                'mount -t tmpfs -o size=1500m none "$TMPDIR" || exit 2; exec "$@"',
                "sh",
                sys.executable,
                *sys.argv,
            ],
            env=dict(os.environ, ON_SMALL_DISK="1", TMPDIR=folder),
        )
    sys.exit(code)
run(scenario)
