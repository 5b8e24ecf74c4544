#!/usr/bin/python3
"""Some joins that only repeat the range still hide the samples next to it. A refusal passes.

--control does not repeat the range.
"""

from rig_connectors import main

DAY = "time >= '2026-01-02' AND time < '2026-01-03'"
HOUR = "date_trunc('hour', f.time)"
JOINS = {
    "as of a date": "ASOF JOIN (SELECT * FROM daily WHERE {days}) p ON day <= f.time",
    "as of, both dates": "ASOF JOIN (SELECT * FROM daily WHERE {days}) p ON day <= f.time::date",
    "by text": "JOIN (SELECT time AS h, price FROM hourly WHERE {hours}) p"
    " ON to_char(h, 'YYYYMMDDHH24') = to_char(f.time, 'YYYYMMDDHH24')",
    "hours with days": "LEFT JOIN (SELECT time AS h, b.price FROM (SELECT * FROM hourly WHERE {hours}) a"
    " JOIN (SELECT * FROM daily WHERE {days}) b ON day = time::date) p ON h = " + HOUR,
    "full join": "JOIN (SELECT time AS h, a.price FROM (SELECT * FROM hourly WHERE {hours}) a"
    " FULL JOIN (SELECT * FROM hourly WHERE {hours}) b USING (time)) p ON h = " + HOUR,
}


def check(server, control):
    server.sql("CREATE TABLE fleet (time TIMESTAMPTZ, k TEXT, kw FLOAT8, PRIMARY KEY (k, time))")
    server.sql(
        "INSERT INTO fleet SELECT t, 'a', 100 FROM generate_series(TIMESTAMPTZ '2026-01-01 2:00', '2026-01-05', '4h') t"
    )
    server.sql("CREATE TABLE hourly (time TIMESTAMPTZ PRIMARY KEY, price FLOAT8)")
    server.sql("CREATE TABLE daily (day DATE PRIMARY KEY, price FLOAT8)")
    server.sql("INSERT INTO hourly SELECT t, 1 FROM generate_series(TIMESTAMPTZ '2026-01-01', '2026-01-05', '1h') t")
    server.sql("INSERT INTO daily SELECT DISTINCT time::date, 1 FROM hourly")
    hours = "true" if control else DAY
    wrong = []
    for name, join in JOINS.items():
        join = join.format(hours=hours, days=hours.replace("time", "day"))
        try:
            [[value]] = server.sql(f"SELECT integral(kw * price, time, INTERVAL '1h') FROM fleet f {join} WHERE {DAY}")
        except RuntimeError as refusal:
            if "0A000" not in str(refusal):
                raise
            continue
        if abs(value - 2400) > 0.001:
            wrong.append(f"{name}: {value} for 2400")
    return bool(wrong), "; ".join(wrong) or "each gave 2400, or was refused"


main(check)
