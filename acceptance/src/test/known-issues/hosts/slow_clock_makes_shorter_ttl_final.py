#!/usr/bin/python3
"""One host's slow clock lets a shorter TTL delete rows at once, though it can be taken back for an hour.

Trigger: three hosts, and the clock of one is two hours behind. While the leader's host reboots, a table's TTL is
shortened by mistake.
That host returns. Within a minute, the TTL is set to 'none' again.

Right: all rows are back. "Set the longer TTL again within that time, and they are back" (docs/sql.md), and "one
wrong clock loses
no stored row" (docs/guarantees.md).

Control: all clocks are right.
"""

import time

from rig_hosts import CONTROL, run


def scenario(cluster):
    cluster.add_hosts(3)
    cluster.options = ["--flush-age=15s", "--no-balance"]  # The first only makes upkeep come sooner.
    cluster.add("gateway-2", "host-2")
    for n in (1, 2, 3):
        cluster.set_clock(f"host-{n}", 0)
    cluster.up()
    cluster.sql("CREATE TABLE t (k TEXT, time TIMESTAMPTZ, v BIGINT, PRIMARY KEY (k, time)) WITH (regions = 3)")
    cluster.write("".join(f"t,k=k{k} v={k}i {int(time.time()) - 5 * 86400}\n" for k in range(300)))
    cluster.must("/admin/flush?db=d")
    time.sleep(50)  # Coordinators that have lately started may wait for each other.
    rebooting = cluster.nodes[cluster.leader()]["host"]
    cluster.port = cluster.nodes["gateway-2" if rebooting == "host-1" else "gateway-1"]["port"]
    cluster.set_clock("host-2" if rebooting == "host-3" else "host-3", 0 if CONTROL else -7200)
    time.sleep(3)
    cluster.kill(*cluster.on(rebooting))
    time.sleep(8)
    cluster.sql("ALTER TABLE t SET (ttl = '1 day')")
    shortened = time.time()
    cluster.start(*cluster.on(rebooting))
    cluster.await_all_up()
    time.sleep(30)
    cluster.sql("ALTER TABLE t SET (ttl = 'none')")
    [[rows]] = cluster.sql("SELECT count(*) FROM t")
    return (
        rows != 300,
        f"the TTL was taken back after {time.time() - shortened:.0f} s, and the table has {rows} of its 300 rows",
    )


run(scenario)
