"""Checks asyncpg with a pool. Argument: the URL of a database that has the sample tables."""
import asyncio
import io
import sys
from datetime import date, datetime, timedelta, timezone
from typing import Any

import asyncpg

START = datetime(2026, 2, 1, tzinfo=timezone.utc)
INSERT = "INSERT INTO readings (time, farm, turbine, power) VALUES ($1, 'c', $2, $3)"


def expect(rows: Any, expected: object) -> None:
    actual = [tuple(row) for row in rows]
    assert actual == expected, f"expected {expected!r}, got {actual!r}"


async def check(pool: Any) -> None:
    expect(await pool.fetch("SELECT tablename FROM pg_tables WHERE schemaname = $1 ORDER BY 1", "public"),
           [("assets",), ("readings",)])
    expect(await pool.fetch("SELECT attname FROM pg_attribute WHERE attrelid = 'assets'::regclass ORDER BY attnum"),
           [("turbine",), ("rated",)])
    await asyncio.gather(*(pool.execute(INSERT, START, f"c{n}", n) for n in range(10)))
    await pool.executemany(INSERT, [(START + timedelta(seconds=n), "c0", n) for n in range(1, 4)])
    # For these arrays the driver first asks the catalog what they hold.
    expect(await pool.fetch("SELECT array_agg(power ORDER BY time), max(time) - min(time) FROM readings"
                            " WHERE turbine = 'c0' AND power = ANY($1::int8[])", [1, 3]),
           [([1.0, 3.0], timedelta(seconds=2))])

    async with pool.acquire() as connection:
        await connection.execute("SET application_name = 'borrowed'")
        await connection.copy_records_to_table("assets", records=[("c0", 1.5), ("c1", None)])
        copied = io.BytesIO()
        await connection.copy_from_query("SELECT * FROM assets WHERE turbine LIKE $1 ORDER BY 1", "c%",
                                         output=copied, format="csv", header=True)
        assert copied.getvalue() == b"turbine,rated\nc0,1.5\nc1,\n", copied.getvalue()
        async with connection.transaction():
            cursor = await connection.cursor("SELECT generate_series(1, 100)")
            await cursor.forward(97)
            expect(await cursor.fetch(2), [(98,), (99,)])
    expect(await pool.fetch("SHOW application_name"), [("",)])


async def check_buckets(pool: Any) -> None:
    """The third argument is a zone, an origin or an offset, and the driver sends it as it was described."""
    source = " FROM (SELECT '2026-02-10 02:00Z'::timestamptz AS time) t"
    local = "time AT TIME ZONE 'Europe/Berlin'"
    six = datetime(2026, 2, 1, 6)
    for query, value, expected in [
        (f"SELECT time_bucket('1 day', {local}, $1) {source} WHERE {local} >= $1", six, six.replace(day=9)),
        (f"SELECT time_bucket('1 day', {local}, $1) {source}", six, six.replace(day=9)),
        (f"SELECT time_bucket('7 days', time::date, $1) {source} WHERE time::date >= $1", six.date(), date(2026, 2, 8)),
        (f"SELECT time_bucket('7 days', time::date, $1) {source}", six.date(), date(2026, 2, 8)),
        (f"SELECT time_bucket('1 day', time, $1) - $1::interval {source}", timedelta(hours=6), START.replace(day=9)),
        (f"SELECT time_bucket('1 day', time, $1) {source} WHERE time >= $1", START, START.replace(day=10)),
        (f"SELECT time_bucket('1 day', time, $1) {source}", "Europe/Berlin", START.replace(day=9, hour=23)),
    ]:
        expect(await pool.fetch(query, value), [(expected,)])


async def check_unfetched_cursors(pool: Any) -> None:
    """The driver opens a cursor by binding a portal, and runs it only at the first fetch."""
    async with pool.acquire() as connection:
        insert = await connection.prepare("INSERT INTO assets VALUES ($1, 0)")
        for change in [
            lambda: connection.execute("INSERT INTO ids VALUES (3)"),
            lambda: connection.executemany("INSERT INTO ids VALUES ($1)", [(3,), (4,)]),
            lambda: connection.copy_records_to_table("ids", records=[(3,)]),
            lambda: connection.fetch("DELETE FROM ids WHERE id = $1 RETURNING id", 1),
            lambda: connection.execute("TRUNCATE ids"),
        ]:
            async with connection.transaction():
                await connection.execute("CREATE TABLE ids (id BIGINT PRIMARY KEY); INSERT INTO ids VALUES (1), (2)")
                cursor = await connection.cursor("SELECT id FROM ids ORDER BY id")
                await change()
                expect(await cursor.fetch(10), [(1,), (2,)])
            await connection.execute("DROP TABLE ids")

        # A cursor's error waits for its fetch.
        async with connection.transaction():
            cursor = await connection.cursor("SELECT turbine FROM assets WHERE turbine LIKE 'u%'")
            await connection.cursor("SELECT 1 / (count(*) - count(*)) FROM assets")
            await insert.fetch("u1")
            expect(await cursor.fetch(10), [])


async def main() -> None:
    async with asyncpg.create_pool(sys.argv[1], min_size=2, max_size=4) as pool:
        await check(pool)
        await check_buckets(pool)
        await check_unfetched_cursors(pool)
    print("all checks passed")


asyncio.run(main())
