"""Parameters without types get the types and the answers that PostgreSQL gives. Takes Tallow's URL and PostgreSQL's."""
import asyncio
import datetime
import struct
import sys

import asyncpg
import psycopg

LATE = datetime.datetime(2026, 1, 2, 23, 30, tzinfo=datetime.timezone.utc)
ZONE = "Europe/Berlin"
SETUP = """
CREATE TABLE r (time TIMESTAMPTZ, turbine TEXT, power FLOAT8, code BIGINT, PRIMARY KEY (turbine, time));
INSERT INTO r SELECT TIMESTAMPTZ '2026-01-01Z' + n * INTERVAL '30 min', 't' || n % 2, n / 4.0, n
  FROM generate_series(0, 200) n
"""
CASES = [
    ("SELECT count(*) FROM r WHERE time <= $1 AND time::date = $1::date", LATE),
    ("SELECT count(*) FROM r WHERE time::date = $1 AND time >= $1", LATE.date()),
    ("SELECT count(*) FROM r WHERE time >= $1 AND time < $1 + INTERVAL '1 day'", LATE),
    ("SELECT count(*) FROM r WHERE time BETWEEN $1 AND $1 + INTERVAL '3 hours'", LATE),
    ("SELECT max(extract(epoch FROM time - $1)) FROM r", LATE),
    ("SELECT max($1 - time) FROM r", LATE),
    ("SELECT max(time::date - $1) FROM r", LATE.date()),
    ("SELECT count(*) FROM r WHERE time - $1 < INTERVAL '1 day'", LATE),
    ("SELECT max(time + $1), $1 * 2 FROM r", datetime.timedelta(hours=2)),
    ("SELECT date_bin($1, time) + $1 / 2, count(*) FROM r GROUP BY 1 ORDER BY 1", datetime.timedelta(hours=30)),
    ("SELECT sum(power) * $1 FROM r WHERE $1 > 0", 2.5),
    ("SELECT sum(power) * $1 FROM r WHERE code > $1", 2.5),
    ("SELECT sum(code / $1) FROM r WHERE power > $1", 2),
    ("SELECT count(*) FROM r WHERE power < $1 AND power > $1 / 2", 25.0),
    ("SELECT 0 * $1::float8 + sum(code / $1) FROM r WHERE code = 7", 2.0),
    ("SELECT sum(CASE WHEN power > $1 THEN $1 ELSE 0 END) FROM r", 2.5),
    ("SELECT sum(CASE WHEN code > 9 THEN power * $1 WHEN code > $1 THEN 1 END) FROM r", 2.5),
    ("SELECT sum(power * $1) FILTER (WHERE code > $1) FROM r", 2.5),
    ("SELECT sum(code / $1) FILTER (WHERE power > $1) FROM r", 2),
    ("SELECT max(x) FROM (SELECT sum(power * $1) OVER (ORDER BY code / $1) AS x FROM r) s", 2.5),
    ("SELECT max(x) FROM (SELECT sum(power * $1) FILTER (WHERE code > $1) OVER () AS x FROM r) s", 2.5),
    ("SELECT count(*) FROM r GROUP BY code > $1 HAVING max(power) >= $1 ORDER BY 1", 2.5),
    ("SELECT count(*) FROM r GROUP BY code > $1 ORDER BY max(power) * $1", 2.5),
    ("SELECT sum(a.code / $1) FROM r a JOIN r b ON a.time = b.time AND b.power > $1", 0.5),
    ("WITH high AS (SELECT * FROM r WHERE power > $1) SELECT 7 / $1, (SELECT count(*) FROM high)", 2.5),
    ("SELECT (SELECT max(power) * $1 FROM r), count(*) FROM r WHERE code > $1", 2.5),
    ("SELECT max(power) * $1 FROM r UNION ALL SELECT 7 / $1 ORDER BY 1", 2.5),
    ("SELECT coalesce($1, max(power)), 7 / $1 FROM r", 2.5),
    ("SELECT count(*) FROM r WHERE power = ANY($1) OR code = ANY($1)", [2.5, 3.0]),
    ("SELECT count(*) FROM r WHERE power > $1 AND code IN ($1, 20)", 2.5),
    ("SELECT count(*) FROM r WHERE code IN ($1, 2.5, 7)", 3.5),
    ("SELECT count(*) FROM r WHERE $1::float8 IS NULL OR code > $1", 2.5),
    ("SELECT $1 || '!', $1::int + 1", "007"),
    ("SELECT $1::int + 1, $1 || '!'", 7),
    ("SELECT code FROM r WHERE power > $1 ORDER BY code LIMIT $1", 2.75),
]
# PostgreSQL refuses these, unless the parameter is cast.
LENIENT = [
    ("SELECT count(*) FROM r WHERE {} IS NULL OR power > $1", "$1::float8", 2.5),
    ("SELECT max(time - {}) FROM r", "$1::interval", "1 hour"),
]


def as_text(connection, query, argument):
    """Sends the argument as text without a type, as node-postgres does."""
    text = "{" + str(argument)[1:-1] + "}" if isinstance(argument, list) else str(argument).replace(",", "")
    result = connection.pgconn.exec_params(query.encode(), [text.encode()])
    rows = [[result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]
    return rows or result.error_message


async def described(connection, query, argument):
    """Asks for the type first, and sends the argument in that type's binary form."""
    try:
        statement = await connection.prepare(query)
        # Columns and parameters that PostgreSQL takes for integers are bigints.
        kind = statement.get_parameters()[0].name.replace("int4", "int8")
        return kind, [tuple(row) for row in await statement.fetch(argument)]
    except (asyncpg.PostgresError, asyncpg.DataError) as error:
        return str(error)


async def answers(url, is_reference):
    binary = await asyncpg.connect(url, server_settings={"timezone": ZONE})
    await binary.execute(SETUP)
    found = {}
    with psycopg.connect(url, autocommit=True, options=f"-c timezone={ZONE}") as text:
        for query, argument in CASES:
            found[query, "text"] = as_text(text, query, argument)
            found[query, "binary"] = await described(binary, query, argument)
        for query, cast, argument in LENIENT:
            found[query, "text"] = as_text(text, query.format(cast if is_reference else "$1"), argument)
    for bits in ("fff8000000000123", "7ff0000000000002", "fff8000000000000"):
        found[bits, "stored"] = await stored(binary, struct.unpack(">d", bytes.fromhex(bits))[0])
    await binary.close()
    return found


async def stored(connection, nan):
    turbine = struct.pack(">d", nan).hex()
    await connection.execute("INSERT INTO r VALUES (now(), $1, $2)", turbine, nan)
    await connection.copy_records_to_table("r", records=[(LATE, turbine, nan, 0)])
    rows = await connection.fetch("SELECT power FROM r WHERE turbine = $1 AND power = $2 AND power = ANY($3)",
                                  turbine, nan, [1.0, nan])
    return [struct.pack(">d", row[0]).hex() for row in rows]


got, expected = asyncio.run(answers(sys.argv[1], False)), asyncio.run(answers(sys.argv[2], True))
wrong = [f"{case}: {got[case]}, not {right}" for case, right in expected.items()
         if got[case] != right or isinstance(right, (str, bytes))]
print("\n".join(wrong) or "all checks passed")
