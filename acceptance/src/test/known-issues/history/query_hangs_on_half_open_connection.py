#!/usr/bin/python3
"""Three hosts. For a moment, a firewall at one gateway's host answers large packets with a TCP reset, which only
their sender gets.
That hits a storage node's reply to a query. A second later the network is sound again.

Right: the query gets its rows or a 503 within 4 s (docs/guarantees.md, Replies). The script allows 8 s.
The control has no such firewall. The script needs root, `ip` and `nft`.
"""

import threading
import time

from rig_history import CONTROL, run


def scenario(rig):
    rig.hosts(3)
    rig.sql("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, v BIGINT, PRIMARY KEY (k, time)) WITH (regions = 3)")
    for first in range(0, 300000, 20000):
        rig.must("/write?db=d", "\n".join(f"t,k=k{i % 500} v={i * i}i {i}" for i in range(first, first + 20000)))
    host, seconds = rig.leaders_host() % 3 + 1, []
    query = "SELECT k, max(repeat(v::text, 20)) FROM t GROUP BY k"
    while len(seconds) < 6 and max(seconds, default=0) <= 8:
        rig.sql(query, host)
        rig.cut(
            host,
            [] if CONTROL else [other for other in (1, 2, 3) if other != host],
            "ip protocol tcp meta length > 1400 reject with tcp reset",
            ["input"],
        )
        (mending := threading.Timer(1, rig.cut, [host])).start()
        begun = time.monotonic()
        status, body = rig.send("/sql?db=d", query, host)
        seconds.append(round(time.monotonic() - begun, 1))
        mending.join()
    return max(
        seconds
    ) > 8, f"the replies took {seconds} s, and the last was {status} {body[:100] if status != 200 else ''}"


run(scenario)
