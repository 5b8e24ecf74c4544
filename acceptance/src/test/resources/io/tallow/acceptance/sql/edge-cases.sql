-- One query a line. Both servers must give the same rows, or an error of the same SQLSTATE class.

-- Lexing and precedence
SELECT 1+2*3, (1+2)*3, 7/2, -7/2, 7%3, -7%3, 2^3^2, 2*3^2, -2^2, 1-2-3, 8/2/2, 3*-1, 1<-1
SELECT +1, -(-1), 1 - -1, - status FROM readings
SELECT 'a' || 1 + 2, 1 + 2 || 'a', 'a' || NULL, 'it''s', E'a\tb\'c\\', $$x'y$$, $q$ $$ $q$
SELECT 1 /* a /* nested */ comment */ + 1 -- and a tail
SELECT 1e3, 1.5E-3, .5, 5., 9223372036854775807, -9223372036854775808
SELECT NOT true AND false, NOT (true AND false), true OR false AND false, NOT NOT true, NOT 1 = 2
SELECT (1 = 1) IS TRUE, (1 > NULL) IS NULL, 1 + NULL IS NOT NULL
SELECT NULL AND false, NULL AND true, NULL OR true, NULL OR false, NOT NULL, NULL = NULL
SELECT 1 IN (1, NULL), 2 IN (1, NULL), 2 NOT IN (1, NULL), NULL IN (1), 1 IN (1.0, 2)
SELECT 2 BETWEEN 1 AND 3 AND false, 2 NOT BETWEEN 3 AND 1, 'b' BETWEEN 'a' AND 'c'
SELECT 1 = ANY('{1,2}'), 'a b' = ANY('{"a b", c}'), 'c' = ANY('{"a b", c }'), 1 = ANY('{}'), 1 < ALL('{2,NULL}')
SELECT CAST(1 > 0 AS text), CAST(CAST('1' AS int) AS boolean), CASE WHEN 1 > 0 THEN 1 < 0 END
SELECT 1 AS value, 2 AS "Mixed Case", 3 key, 4 AS select, 5 top
SELECT r.time, "farm", R.TURBINE FROM public.readings AS r ORDER BY r.time, 2, 3 LIMIT 3
SELECT readings.* FROM readings ORDER BY 1, 2, 3 OFFSET 2 ROWS FETCH FIRST 2 ROWS ONLY
SELECT ALL time FROM readings ORDER BY 1 OFFSET 3 LIMIT 2
SELECT time FROM readings ORDER BY 1 FETCH FIRST ROW ONLY
SELECT farm FROM readings LIMIT ALL
SELECT farm FROM readings LIMIT NULL
SELECT time FROM readings ORDER BY 1 LIMIT 1 + 1
(SELECT time FROM readings ORDER BY 1 LIMIT 5)
SELECT a, b FROM (SELECT farm, count(*) FROM readings GROUP BY 1) AS counted (a, b)
WITH x (f) AS (SELECT farm FROM readings), y AS (SELECT DISTINCT f FROM x) SELECT * FROM y

-- Numbers
SELECT 'NaN'::float8 = 'NaN'::float8, 'NaN'::float8 > 'Infinity'::float8, '-0'::float8 = 0, '-inf'::float8
SELECT 2.5::float8::bigint, 3.5::float8::bigint, 2.5::bigint, (-2.5)::int, round(2.5), round(2.5::float8)
SELECT round(1234.5678, 2), round(1234.5678, -2), 1.005::numeric(10,2), trunc(-1.7), sign(-3), mod(-7, 3)
SELECT 1e15::float8::text, 1e14::float8::text, 0.0001::float8::text, 0.00001::float8::text, 1.5e300::float8::text
SELECT 12345678.9::float8::text, '-0'::float8::text, 100::float8::text, ' 12 '::int, 'yes'::boolean
SELECT ln(2.0), log(100), exp(1), cbrt(27), power(2, 0.5), degrees(atan2(1, 1)), sin(radians(30)), pi()
SELECT greatest(1, NULL, 2.5), least(NULL, NULL), coalesce(NULL, 2), nullif(1, 1), nullif(1, 2)
SELECT 1/0
SELECT 1.0::float8/0
SELECT 9223372036854775807 + 1
SELECT -9223372036854775808 / -1
SELECT abs(-9223372036854775808)
SELECT 1e308::float8 * 10
SELECT 1e19::float8::bigint
SELECT 'NaN'::float8::bigint
SELECT sqrt(-1)
SELECT ln(0)
SELECT '1.5'::bigint
SELECT '1f'::float8
SELECT 100 / status FROM readings
SELECT count(*) FROM readings WHERE status <> 0 AND 100 / status > 20

-- Text
SELECT length('风😀'), substring('a😀cd' from 2 for 2), substr('abc', 0, 2), substring('abc', -5), position('c' in 'a😀c')
SELECT trim(both 'xy' from 'xyaxy'), trim(leading from '  a '), ltrim('xxa', 'x'), rtrim('a  '), btrim('-a-', '-')
SELECT split_part('a,b,c', ',', -1), split_part('a.b', '.', 3), replace('aaa', '', 'b'), starts_with('abc', 'ab')
SELECT 'a%' LIKE 'a!%' ESCAPE '!', 'a.c' LIKE 'a_c', 'abc' LIKE 'a.c', E'a\nb' LIKE 'a%', 'AB' ILIKE 'a_', '😀' > 'ｚ'
SELECT substring('abc' from 1 for -1)
SELECT 'a' ~ '('

-- Times
SELECT extract(epoch from TIMESTAMPTZ '1970-01-01 00:00:02.5Z')::bigint, round(extract(second from TIMESTAMPTZ '2024-01-01 00:00:00.5Z'))
SELECT '2024-03-31'::timestamptz, '2024-03-31 02:30+05:30'::timestamptz, '2024-03-31T02:30:00.5-08'::timestamptz
SELECT TIMESTAMP WITH TIME ZONE '2024-10-27 02:30 Europe/Berlin', TIMESTAMPTZ '2024-03-31 02:30 Europe/Berlin'
SELECT TIMESTAMP '2024-07-01 12:00' AT TIME ZONE 'America/New_York', extract(hour from TIMESTAMPTZ '2024-07-01 12:00Z' AT TIME ZONE 'Asia/Tokyo')
SELECT TIMESTAMPTZ '2024-01-31' + INTERVAL '1 month', TIMESTAMPTZ '2024-02-29' - INTERVAL '1 year', TIMESTAMPTZ '2024-01-01' + 2 * INTERVAL '1 mon 1 day'
SELECT TIMESTAMPTZ '2024-01-01' + '1 hour', TIMESTAMPTZ '2024-01-03 01:00' - '2024-01-01', INTERVAL '5' MINUTE, INTERVAL 'PT1H30M', INTERVAL '2 hours ago'
SELECT INTERVAL '300.000s', INTERVAL '1h 30m' / 4, INTERVAL '1 hour' * 1.5, - INTERVAL '1 min', INTERVAL '1 day' > INTERVAL '23 hours'
SELECT (TIMESTAMPTZ '2024-01-03 01:00:00.25' - TIMESTAMPTZ '2024-01-01')::text, (TIMESTAMPTZ '2024-01-01' - TIMESTAMPTZ '2024-01-02 01:00')::text
SELECT date_trunc('hour', TIMESTAMPTZ '1969-12-31 23:59:59.5'), date_bin('7 days', TIMESTAMPTZ '1950-01-01', TIMESTAMPTZ '2020-01-01'), date_trunc('decade', TIMESTAMPTZ '1999-05-05')
SELECT extract(epoch from TIMESTAMPTZ '1969-12-31 23:59:59.5'), extract(second from TIMESTAMPTZ '2024-01-01 00:00:01.5'), date_part('epoch', INTERVAL '90 min'), to_timestamp(1700000000.25)
SELECT floor(extract(epoch from time)/2.592e+06)*2.592e+06 AS "time", count(*) FROM readings GROUP BY 1 ORDER BY 1
SELECT floor(extract(epoch from time)/0.5)*0.5 AS "time", count(*) FROM readings GROUP BY 1 ORDER BY 1
SELECT count(*) FROM readings WHERE time::date = '2024-04-01'
SELECT count(*) FROM readings WHERE time > '0001-01-01' AND time < '9999-12-31'
SELECT count(*) FROM readings WHERE time BETWEEN '-infinity' AND 'infinity'
SELECT count(*) FROM readings WHERE time < now() AND time < current_timestamp
SELECT '2024-02-30'::timestamptz
SELECT 'soon'::timestamptz
SELECT INTERVAL '1 fortnight'
SELECT date_trunc('day', now(), 'Mars/Olympus')
SELECT date_trunc('fortnight', time) FROM readings

-- Groups
SELECT count(*), sum(power), avg(status), min(note), stddev(wind), count(DISTINCT farm) FROM readings WHERE false
SELECT count(*), percentile_cont(0.5) WITHIN GROUP (ORDER BY power) FROM readings WHERE farm = 'absent'
SELECT farm, count(DISTINCT status) FROM readings WHERE farm = NULL GROUP BY farm
SELECT count(*), sum(1), max('a'::text)
SELECT 1 FROM readings HAVING count(*) > 0
SELECT 1 FROM readings GROUP BY farm
SELECT count(*) FROM readings GROUP BY status + 1 ORDER BY status + 1
SELECT status + 1 AS status, count(*) FROM readings GROUP BY status ORDER BY status DESC
SELECT upper(farm) || count(*) FROM readings GROUP BY farm, farm
SELECT count(*) FROM readings WHERE farm = 'marge' AND farm = 'Nord'
SELECT count(*) FROM (SELECT 1 FROM readings LIMIT 7) AS some_rows
SELECT avg(time - TIMESTAMPTZ '2024-03-29') > INTERVAL '1 day', sum(INTERVAL '1 second') FROM readings
SELECT DISTINCT ON (farm) farm FROM readings

-- Mistakes
SELECT farm, count(*) FROM readings
SELECT power FROM readings GROUP BY farm
SELECT count(*) FROM readings WHERE count(*) > 0
SELECT sum(count(*)) FROM readings
SELECT count(*) FROM readings GROUP BY 1
SELECT farm FROM readings ORDER BY 2
SELECT DISTINCT farm FROM readings ORDER BY time
SELECT DISTINCT ON (farm) time FROM readings ORDER BY time
SELECT power AS x, wind AS x FROM readings ORDER BY x
SELECT nothing FROM readings
SELECT other.farm FROM readings
SELECT * FROM nowhere
SELECT * FROM readings WHERE power
SELECT * FROM readings WHERE farm = 1
SELECT * FROM readings WHERE time > 5
SELECT * FROM readings WHERE power = 'high'
SELECT sum(farm) FROM readings
SELECT abs(1, 2)
SELECT time + time FROM readings
SELECT CASE WHEN running THEN 1 ELSE farm END FROM readings
SELECT * FROM readings LIMIT -1
SELECT * FROM readings WHERE
SELECT * FROM readings WHERE farm IN ()
SELECT (1
SELECT 1 2
SELEKT 1
SELECT *

-- Joins, subqueries, set operations and windows
SELECT status, x || '!', grouping(x) FROM (SELECT status, 'one'::text AS x FROM readings) t GROUP BY GROUPING SETS (status, x)
SELECT a, b FROM (SELECT farm AS a, farm AS b FROM readings) t GROUP BY GROUPING SETS (a, b)
SELECT farm, count(*), sum(power) FROM readings WHERE false GROUP BY ROLLUP (farm)
SELECT * FROM readings a JOIN (SELECT b.time, c.farm FROM events b LEFT JOIN events c USING (note) WHERE b.power > 1e9) e USING (time, farm)
SELECT * FROM (SELECT farm, max(power) FROM readings GROUP BY 1) a NATURAL FULL JOIN (SELECT upper(farm) AS farm, min(power) FROM events GROUP BY 1) b
SELECT (SELECT power FROM events) FROM readings
SELECT (SELECT power FROM events) FROM readings WHERE false
SELECT count(*) FROM readings WHERE status NOT IN (SELECT NULL::bigint)
SELECT farm, ARRAY(SELECT DISTINCT status FROM events e WHERE e.farm = r.farm ORDER BY 1)::text FROM readings r GROUP BY 1
SELECT status FROM events ORDER BY status FETCH FIRST 3 ROWS WITH TIES
SELECT d, count(time) FROM generate_series(TIMESTAMPTZ '2024-03-28', '2024-04-02', '1 day') d LEFT JOIN events ON time::date = d::date GROUP BY 1
SELECT * FROM generate_series(10, 1, -4) WITH ORDINALITY AS t (n, place)
WITH RECURSIVE r (n, f) AS (SELECT 1, 1::bigint UNION ALL SELECT n + 1, f * (n + 1) FROM r WHERE n < 15) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 0 UNION SELECT (n + 3) % 10 FROM r) SELECT * FROM r
SELECT farm, sum(power) / sum(sum(power)) OVER (), rank() OVER (ORDER BY sum(power)) FROM readings GROUP BY farm
SELECT 1 UNION SELECT 2.5 UNION ALL SELECT NULL ORDER BY 1
SELECT t, p, t ILIKE p ESCAPE 'X', t ILIKE p ESCAPE 'x', t ILIKE p ESCAPE '!' FROM (VALUES ('x1'), ('1'), ('X%'), ('%'), ('a\b'), ('\')) a (t), (VALUES ('x1'), ('X1'), ('xX%%'), ('X%'), ('A\_'), ('X\'), ('x\'), ('XXx%')) b (p)
SELECT avg(z)::text, sum(z)::text, avg(z::real)::text FROM (SELECT '-0'::float8 * abs(sign(n)) AS z FROM generate_series(1, 3) n) s
SELECT (avg(z) OVER (ORDER BY n))::text FROM (SELECT n, '-0'::float8 * n AS z FROM generate_series(1, 3) n) s
SELECT n IN (9007199254740992, 'NaN'::float8), n IN (9007199254740992, 0.5), n IN (9007199254740992, n - 9.5::float8), n::real / n / 10::real IN (0.1, 0.2) FROM (VALUES (9007199254740993)) s (n)
