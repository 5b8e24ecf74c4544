#!/usr/bin/python3
"""An asyncpg cursor that has not been fetched sees a later INSERT of its transaction. --control fetches a row first."""

import asyncio

import asyncpg
from rig_connectors import main


async def check(server, control):
    link = await asyncpg.connect(host="127.0.0.1", port=server.port + 1, database="north", user="any")
    async with link.transaction():
        await link.execute("CREATE TABLE t (id BIGINT PRIMARY KEY)")
        await link.execute("INSERT INTO t VALUES (1), (2)")
        cursor = await link.cursor("SELECT id FROM t")
        rows = await cursor.fetch(1) if control else []
        await link.execute("INSERT INTO t VALUES (3)")
        ids = sorted(row[0] for row in rows + await cursor.fetch(10))
    await link.close()
    return ids != [1, 2], f"the cursor was opened over [1, 2], and gave {ids}"


main(lambda server, control: asyncio.run(check(server, control)))
