#!/usr/bin/python3
"""Some joins that only repeat the range hide the sample before it, so an integral is far too small."""

from rig_connectors import main

HOUR = "date_trunc('hour', f.time)"
RANGE = "time >= '2026-01-02' AND time < '2026-01-03'"
START = "(SELECT min(time) + INTERVAL '1 day' FROM prices)"


def check(server, control):
    server.sql("CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, power FLOAT8, PRIMARY KEY (turbine, time))")
    server.sql("CREATE TABLE prices (time TIMESTAMPTZ PRIMARY KEY, price FLOAT8)")
    server.sql("INSERT INTO prices SELECT t, 2 FROM generate_series(TIMESTAMPTZ '2026-01-01', '2026-01-05', '1h') t")
    server.sql("INSERT INTO fleet VALUES ('2026-01-01 23:30', 't01', 100), ('2026-01-02 23:00', 't01', 100)")
    prices = "prices WHERE " + (RANGE.replace("01-02", "01-01") if control else RANGE)
    filled = f"SELECT time_bucket_gapfill('1h', time) AS h, locf(avg(price)) AS price FROM {prices} GROUP BY 1"
    since = "WHERE f.time >= '2026-01-02'"
    repeat = "" if control else f"AND p.time >= {START}"
    joins = {
        "gap filling": f"JOIN ({filled}) p ON h = {HOUR} {since}",
        "both rounded": f"JOIN (SELECT * FROM {prices}) p ON date_trunc('hour', p.time) = {HOUR} {since}",
        "as of": f"ASOF JOIN (SELECT * FROM {prices}) p ON p.time <= f.time {since}",
        "subquery and hours": f"LEFT JOIN prices p ON p.time = {HOUR} {repeat} WHERE f.time >= {START}",
    }
    wrong = []
    for name, join in joins.items():
        [[revenue]] = server.sql(
            "SELECT integral(power * price, f.time, INTERVAL '1 hour', 'locf')"
            f" FROM fleet f {join} AND f.time < '2026-01-03'"
        )
        if revenue != 4800:
            wrong.append(f"{name}: {revenue} for 4800")
    return bool(wrong), "; ".join(wrong) or "each gave 4800"


main(check)
