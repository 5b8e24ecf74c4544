CREATE TABLE m (time TIMESTAMPTZ DEFAULT now(), turbine INTEGER DEFAULT 7, x INTEGER DEFAULT 192, y TEXT NOT NULL DEFAULT 'it''s', z FLOAT8 NOT NULL, ok BOOLEAN DEFAULT true, seen TIMESTAMPTZ DEFAULT current_timestamp, PRIMARY KEY (turbine, time))
INSERT INTO m VALUES ('2024-07-10Z', 1, DEFAULT, DEFAULT, 1), ('2024-07-10Z', 2, NULL, 'b', 2), ('2024-07-10Z', 3, 5, 'c', 3)
INSERT INTO m (z, ok, seen) VALUES (4, NULL, NULL)
INSERT INTO m (time, turbine) VALUES ('2024-07-10Z', 9)
INSERT INTO m (time, turbine, z, y) VALUES ('2024-07-10Z', 9, 1, NULL)
SELECT turbine, x, y, z, ok, seen > now() - INTERVAL '1 hour' FROM m ORDER BY 1
SELECT count(x), sum(x), min(x), max(y), bool_and(ok), count(*) FILTER (WHERE x IS NULL) FROM m
SELECT turbine FROM m WHERE x = 192 ORDER BY 1
SELECT g, x, ok FROM generate_series(1, 4) g LEFT JOIN m ON turbine = g ORDER BY 1
UPDATE m SET x = NULL, ok = NOT ok WHERE turbine = 1 RETURNING x, ok
UPDATE m SET x = DEFAULT WHERE turbine = 2
UPDATE m SET x = x + 1, seen = NULL WHERE turbine > 2
UPDATE m SET z = NULL
UPDATE m SET y = nullif(y, 'b')
INSERT INTO m (time, turbine, z) VALUES ('2024-07-10Z', 3, 30), ('2024-07-10Z', 4, 40) ON CONFLICT (turbine, time) DO UPDATE SET z = EXCLUDED.z
INSERT INTO m (time, turbine, z) VALUES ('2024-07-10Z', 3, 0), ('2024-07-10Z', 5, 0) ON CONFLICT (turbine, time) DO UPDATE SET x = m.x + EXCLUDED.x RETURNING turbine, x, y, z, seen IS NULL
INSERT INTO m (time, turbine, z, x) VALUES ('2024-07-10Z', 4, 41, NULL) ON CONFLICT (turbine, time) DO UPDATE SET z = EXCLUDED.z, x = EXCLUDED.x
ALTER TABLE m ADD q SMALLINT NOT NULL DEFAULT 3, ADD day DATE DEFAULT current_date
ALTER TABLE m ADD r INTEGER NOT NULL
ALTER TABLE m ALTER q DROP DEFAULT, ALTER x SET DEFAULT 2 * 4, ALTER ok DROP DEFAULT
INSERT INTO m (turbine, z) VALUES (10, 1)
INSERT INTO m (turbine, z, q) SELECT 10, 1, 4
SELECT turbine, x, y, z, ok, seen IS NULL, q, day >= current_date - 1 FROM m ORDER BY 1
ALTER TABLE m ALTER x TYPE DOUBLE PRECISION, ALTER q TYPE NUMERIC(8,2) USING q::numeric(8,2)
INSERT INTO m (turbine, z, q, x) VALUES (11, 1, 1.255, 0.5), (12, 1, 2, NULL), (13, 1, 3, DEFAULT)
UPDATE m SET x = NULL WHERE turbine = 2
ALTER TABLE m DROP seen, DROP day
SELECT turbine, x, q, x / 4 FROM m ORDER BY 1
SELECT column_name, data_type, is_nullable, numeric_precision, numeric_scale FROM information_schema.columns WHERE table_name = 'm' AND column_name <> 'turbine' ORDER BY ordinal_position
SELECT attname, pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum WHERE adrelid = 'm'::regclass AND attname <> 'x' ORDER BY 1
ALTER TABLE m ALTER x SET NOT NULL
BEGIN; UPDATE m SET x = 0 WHERE x IS NULL; ALTER TABLE m ALTER x SET NOT NULL; COMMIT
UPDATE m SET x = NULL
ALTER TABLE m ALTER x DROP NOT NULL, ALTER q TYPE TEXT
UPDATE m SET x = NULL WHERE turbine = 11 RETURNING x, q
CREATE TABLE farms (id SERIAL PRIMARY KEY, name VARCHAR(8) NOT NULL UNIQUE, price NUMERIC(6,2), big NUMERIC, code UUID DEFAULT gen_random_uuid(), opens TIME, pause INTERVAL)
INSERT INTO farms (name, price, big) VALUES ('marge', 12.345, 123456789012345678901234567890.10), ('homer', 7, -0.5) RETURNING id, name, price, big, code IS NULL
INSERT INTO farms VALUES (DEFAULT, 'lisa', 9999.994, NULL, '{A0EEBC99-9C0B4EF8-BB6D6BB9-BD380A11}', '08:30', '1 day 2 hours')
SELECT id, name, price, big, opens, pause FROM farms ORDER BY price
SELECT count(DISTINCT code), sum(price), avg(price), sum(big), max(pause) FROM farms
SELECT id, code, pg_typeof(code) FROM farms WHERE code IN ('A0EEBC999C0B4EF8BB6D6BB9BD380A11')
UPDATE farms SET name = 'marge' WHERE id = 2
UPDATE farms SET price = price * 1.1 WHERE id < 3 RETURNING price > 0
UPDATE farms SET price = price * 10
UPDATE farms SET code = 'nonsense'
INSERT INTO farms (name, price) VALUES ('marge', 1), ('bart', 2) ON CONFLICT (name) DO UPDATE SET price = farms.price + EXCLUDED.price RETURNING id, name, price
INSERT INTO farms (name, price) VALUES ('bart', 3) ON CONFLICT (name) DO UPDATE SET price = EXCLUDED.price
INSERT INTO farms (name) VALUES ('bart'), ('abe'), ('abe') ON CONFLICT DO NOTHING
INSERT INTO farms (name) VALUES ('moe'), ('moe')
INSERT INTO farms (name) SELECT name FROM farms
INSERT INTO farms DEFAULT VALUES
BEGIN; DELETE FROM farms WHERE name = 'abe'; INSERT INTO farms (name) VALUES ('abe'); COMMIT
SELECT name, price FROM farms ORDER BY id
SELECT attname, format_type(atttypid, atttypmod), attnotnull FROM pg_attribute WHERE attrelid = 'farms'::regclass AND attnum > 0 ORDER BY attnum
CREATE UNIQUE INDEX one_pause ON farms (pause, opens)
CREATE INDEX ON farms USING btree (price DESC NULLS LAST)
CREATE INDEX one_pause ON m (z)
CREATE INDEX IF NOT EXISTS one_pause ON m (z)
SELECT c.relname, indisunique, indisprimary FROM pg_index JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = 'farms'::regclass ORDER BY 1
SELECT conname, contype, pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'farms'::regclass ORDER BY 1
DROP INDEX one_pause
DROP INDEX one_pause
DROP INDEX IF EXISTS one_pause
ALTER TABLE farms DROP CONSTRAINT farms_name_key
INSERT INTO farms (name) VALUES ('abe')
ALTER TABLE farms ADD CONSTRAINT named UNIQUE (name)
COMMENT ON TABLE farms IS 'sites'
COMMENT ON COLUMN public.farms.price IS 'EUR'
SELECT obj_description('farms'::regclass, 'pg_class'), col_description('farms'::regclass, 3)
CREATE TABLE notes (at TIMESTAMPTZ NOT NULL, note TEXT, n INTEGER DEFAULT 1)
INSERT INTO notes VALUES ('2024-07-10Z', 'a'), ('2024-07-10Z', 'a'), ('2024-07-10Z', NULL)
INSERT INTO notes SELECT * FROM notes RETURNING n
UPDATE notes SET n = 2 WHERE note IS NULL
BEGIN; INSERT INTO notes VALUES ('2024-07-11Z', 'b', NULL); UPDATE notes SET n = coalesce(n, 10) + 1; DELETE FROM notes WHERE n = 3; COMMIT
BEGIN; DELETE FROM notes; ROLLBACK
SELECT note, n FROM notes ORDER BY 1, 2 FOR UPDATE
SELECT note, count(*), max(at) FROM notes GROUP BY note ORDER BY 1
SELECT note, n FROM notes GROUP BY note
DELETE FROM notes USING farms WHERE n = id AND id < 4 RETURNING note
CREATE TABLE totals (name, total) AS SELECT name, sum(price), count(*), 1.5::float8 AS f FROM farms GROUP BY 1
CREATE TABLE totals AS SELECT 1
CREATE TABLE IF NOT EXISTS totals AS SELECT 1
CREATE TABLE failed AS SELECT 1 / (id - 2) AS q FROM farms
SELECT * FROM failed
SELECT * FROM totals ORDER BY 1
CREATE TABLE empty AS SELECT * FROM farms WITH NO DATA
SELECT count(*) FROM empty
CREATE TABLE plain (LIKE m, extra TEXT)
CREATE TABLE alike (LIKE farms INCLUDING ALL)
INSERT INTO plain (time, turbine, z, q) VALUES (now(), 1, 1, 'q')
INSERT INTO alike (name) VALUES ('ned') RETURNING name, code IS NULL
SELECT tablename, indexname FROM pg_indexes WHERE tablename IN ('plain', 'alike') ORDER BY 2
CREATE TABLE versions (rank INTEGER NOT NULL, v TEXT DEFAULT 'x', day DATE, id UUID); ALTER TABLE versions ADD CONSTRAINT versions_pk PRIMARY KEY (rank, day, id)
INSERT INTO versions (rank, day, id) SELECT g, '2024-07-10', '00000000-0000-0000-0000-00000000000A' FROM generate_series(1, 3) g
UPDATE versions SET rank = 2 WHERE rank = 1
UPDATE versions SET rank = rank + 10, v = NULL WHERE rank > 1 RETURNING v
BEGIN; UPDATE versions SET rank = 2 WHERE rank = 1; UPDATE versions SET rank = 3 WHERE rank = 2; COMMIT
UPDATE versions SET rank = NULL
SELECT * FROM versions WHERE id = '00000000-0000-0000-0000-00000000000a' AND day = '2024-07-10' ORDER BY 1
SELECT rank FROM versions WHERE rank IN (3, 12, 3000000000) ORDER BY 1
CREATE SCHEMA IF NOT EXISTS public
TRUNCATE notes, totals
SELECT (SELECT count(*) FROM notes), count(*) FROM totals
DROP TABLE notes, missing
DROP TABLE IF EXISTS notes, missing, totals CASCADE
SELECT tablename FROM pg_tables WHERE schemaname = 'public' ORDER BY 1
SELECT hashtext(left('migrations of the north fleet, å', g)) FROM generate_series(0, 32) g
SELECT pg_try_advisory_xact_lock(hashtext('migrations'))
CREATE TABLE copied AS SELECT name, price, price::numeric(3,1) AS one FROM m LEFT JOIN farms ON false WHERE false GROUP BY 1, 2
INSERT INTO copied VALUES ('eight ch   ', 9.999, 1.25) RETURNING *
INSERT INTO copied VALUES ('nine char')
CREATE TABLE amounts (id SERIAL PRIMARY KEY, n NUMERIC UNIQUE, f FLOAT8 UNIQUE); INSERT INTO amounts (n, f) VALUES (2.50, 0)
INSERT INTO amounts (n, f) VALUES (2.5, 1), (3, '-0') ON CONFLICT DO NOTHING
