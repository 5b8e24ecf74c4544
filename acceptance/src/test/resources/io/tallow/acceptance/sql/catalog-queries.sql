-- As Grafana: the server's release, its extensions, and the tables on the search path.
SELECT current_setting('server_version_num')::int / 10000, (SELECT extversion FROM pg_extension WHERE extname = 'timescaledb');

SELECT quote_ident(t.table_name) AS "table" FROM information_schema.tables t
WHERE quote_ident(t.table_schema) IN (
  SELECT CASE trim(path[place]) WHEN '"$user"' THEN user ELSE trim(path[place]) END
  FROM string_to_array(current_setting('search_path'), ',') path,
       generate_series(array_lower(path, 1), array_upper(path, 1)) place)
ORDER BY CASE WHEN t.table_schema IN (SELECT current_schema()) THEN 0 ELSE 1 END, 1;

SELECT quote_ident(column_name) AS "column", data_type FROM information_schema.columns
WHERE CASE WHEN array_length(parse_ident('"Odd.one"'), 1) > 1 THEN table_name = (parse_ident('"Odd.one"'))[2]
           ELSE quote_ident(table_name) = '"Odd.one"' AND table_schema IN (
             SELECT trim(path[place]) FROM generate_series(1, 2) place, string_to_array(current_setting('search_path'), ',') path) END
ORDER BY ordinal_position;

-- As DBeaver: whole rows of the catalog, with their descriptions, schema by schema.
SELECT count(*) FROM (SELECT d.oid AS id, d.* FROM pg_catalog.pg_database d WHERE datallowconn AND datname = current_database()) own;

SELECT s.nspname, note.description IS NULL OR s.nspname = 'public' FROM pg_namespace s
LEFT JOIN pg_description note ON note.objoid = s.oid AND note.classoid = 'pg_namespace'::regclass WHERE s.oid = 2200;

SELECT t.oid, t.typname, t.typlen, t.typcategory, format_type(nullif(t.typbasetype, 0), t.typtypmod), element.typname, k.relkind
FROM pg_type t LEFT JOIN pg_type element ON element.oid = t.typelem LEFT JOIN pg_class k ON k.oid = t.typrelid
WHERE t.typname IN ('float8', '_int8', 'timestamptz', 'bool') ORDER BY 1;

SELECT r.relname, r.relkind, r.relnatts, r.relpersistence, r.relispartition, pg_get_expr(r.relpartbound, r.oid), pg_get_partkeydef(r.oid),
       pg_get_userbyid(r.relowner) = session_user, obj_description(r.oid, 'pg_class')
FROM pg_class r WHERE r.relnamespace = 2200 AND r.relkind NOT IN ('i', 'I', 'c') ORDER BY r.relname;

SELECT a.attrelid::regclass, a.attnum, a.attname, a.atttypid::regtype, a.attlen, a.atttypmod, a.attidentity, pg_get_expr(usual.adbin, usual.adrelid, true), link.objid
FROM pg_attribute a JOIN pg_class r ON r.oid = a.attrelid
LEFT JOIN pg_attrdef usual ON (usual.adrelid, usual.adnum) = (a.attrelid, a.attnum)
LEFT JOIN pg_depend link ON link.refobjid = a.attrelid AND link.refobjsubid = a.attnum AND link.deptype = 'i' AND link.classid = 'pg_class'::regclass
WHERE r.relnamespace = 2200 AND a.attnum > 0 AND NOT a.attisdropped ORDER BY r.relname, a.attnum;

SELECT k.conname, k.contype, k.conkey, pg_get_constraintdef(k.oid), k.conindid::regclass::text, referred.relname,
       CASE WHEN k.contype = 'c' THEN "substring"(pg_get_constraintdef(k.oid), 7) END
FROM pg_constraint k LEFT JOIN pg_class referred ON referred.oid = k.confrelid WHERE k.conrelid = 'assets'::regclass;

SELECT i.indkey, i.indkey[0], i.indoption::text, i.indisprimary, replace(pg_get_indexdef(i.indexrelid), '"', ''), pg_get_indexdef(i.indexrelid, 2, true),
       (SELECT sum(place) FROM generate_subscripts(i.indkey, 1) place), (SELECT min(number) FROM unnest(i.indkey) number)
FROM pg_index i WHERE i.indrelid = to_regclass('public.readings');

SELECT indrelid::regclass, count(*) FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey)
WHERE indrelid IN ('readings'::regclass, '"Odd.one"'::regclass) GROUP BY 1 ORDER BY 2;

SELECT (SELECT count(*) FROM pg_trigger WHERE tgrelid = 'assets'::regclass AND NOT tgisinternal),
       (SELECT count(pg_get_ruledef(oid)) FROM pg_rewrite WHERE ev_class = 'busy'::regclass AND rulename <> '_RETURN'::name),
       (SELECT count(*) FROM pg_inherits), (SELECT count(*) FROM pg_policies), (SELECT count(*) FROM pg_enum),
       (SELECT count(*) FROM pg_roles WHERE rolname = current_user), (SELECT setting FROM pg_settings WHERE name = 'standard_conforming_strings'),
       pg_size_pretty(20000::bigint), current_schemas(true), json_build_object('a"', 1, 'b', NULL::text)::text;
SELECT json_build_object('a', json_build_object('b', 1), 'c', json_build_object('d', 'e')::text)::text;
SELECT json_build_object('a', coalesce(json_build_object('b', n), '{}'), 'c', CASE WHEN n = 1 THEN json_build_object('b', n) ELSE '[1]' END)::text FROM generate_series(1, 2) n ORDER BY n;
SELECT json_build_object('a', j)::text FROM (SELECT n, json_build_object('b', n) AS j FROM generate_series(1, 1) n UNION ALL SELECT 2, '{}') u ORDER BY n;
SELECT json_build_object('a', array_agg(json_build_object('b', n) ORDER BY n), 'c', (array_agg(json_build_object('b', n) ORDER BY n))[2])::text FROM generate_series(1, 2) n;
SELECT json_build_object('a', ARRAY(SELECT json_build_object('b', n) FROM generate_series(1, 1) n), 'c', unnest(ARRAY[NULL, json_build_object()]))::text;
SELECT json_build_object('a', ARRAY[1, NULL], 'b', ARRAY['x"\', NULL, 'NULL', '\N', '', chr(10)], 'c', ARRAY[]::text[], 'd', NULL::text[], 'e', ARRAY[true])::text;
SELECT json_build_object('a', 'NaN'::float8, 'b', ARRAY['-Infinity', 1]::float8[], chr(1) || chr(8), chr(12) || chr(31), 'c', TIMESTAMP '2026-01-05 10:00')::text;
SELECT count(pg_sequence_last_value(seqrelid)) FROM pg_sequence WHERE seqstart < 0;

-- As Metabase: tables with estimates and rights, then columns, keys and the first column of each index.
SELECT s.nspname, r.relname, CASE r.relkind WHEN 'r' THEN 'TABLE' WHEN 'v' THEN 'VIEW' END AS kind, counts.relname IS NULL
FROM pg_class r JOIN pg_namespace s ON s.oid = r.relnamespace
LEFT JOIN pg_stat_user_tables counts ON counts.schemaname = s.nspname AND counts.relname = r.relname
WHERE s.nspname !~ '^pg_' AND s.nspname <> 'information_schema' AND r.relkind IN ('r', 'p', 'v', 'f', 'm') ORDER BY kind, 2;

WITH everything (home, name) AS (
  SELECT schemaname, tablename FROM pg_tables UNION SELECT schemaname, viewname FROM pg_views UNION SELECT schemaname, matviewname FROM pg_matviews)
SELECT name, has_table_privilege(current_user, format('%I.%I', home, name), 'SELECT'),
       pg_catalog.has_any_column_privilege(current_user, format('%I.%I', home, name), 'insert')
FROM everything WHERE home = 'public' AND has_schema_privilege(current_user, home, 'usage') ORDER BY 1;

SELECT c.table_name, c.column_name, format('%s', c.udt_name), c.udt_schema, c.ordinal_position - 1, keyed.column_name IS NOT NULL, c.is_identity, c.is_generated,
       c.numeric_precision, col_description(CAST(CAST(format('%I.%I', c.table_schema, c.table_name) AS regclass) AS oid), c.ordinal_position)
FROM information_schema.columns c
LEFT JOIN (SELECT table_schema, table_name, column_name FROM information_schema.table_constraints
           JOIN information_schema.key_column_usage USING (constraint_name, table_schema, table_name)
           WHERE constraint_type = 'PRIMARY KEY') keyed USING (table_schema, table_name, column_name)
WHERE c.table_schema !~ '^information_schema|pg_' ORDER BY 1, 5;

SELECT count(*) FROM pg_constraint k JOIN pg_attribute a ON a.attrelid = k.confrelid AND a.attnum = ANY (k.confkey) WHERE k.contype = 'f'::char;

SELECT relname, trim(BOTH '"' FROM pg_get_indexdef(indexrelid, place, false)), (pair).x
FROM (SELECT r.relname, i.indexrelid, (information_schema._pg_expandarray(i.indkey)).n AS place, information_schema._pg_expandarray(i.indkey) AS pair
      FROM pg_class r JOIN pg_index i ON i.indrelid = r.oid WHERE r.relnamespace = 'public'::regnamespace) parts
WHERE place = 1 ORDER BY 1;

-- An oid keeps its name through arrays, aggregates, windows and named queries, and loses it where PostgreSQL's does.
SELECT ARRAY['assets'::regclass, NULL, '"Odd.one"', 0, 7]::text, (ARRAY['assets'::regclass])[1], (ARRAY['int4'::regtype, 'float8'])[2:]::text,
       array_to_string(ARRAY['assets'::regclass] || 'busy'::regclass, ' '), array_remove(ARRAY['assets'::regclass, 'busy'], 'busy'::regclass)::text[]::text,
       ARRAY['pg_class'::regclass]::oid[]::text, (ARRAY['pg_class'::regclass] || 7::oid)::text, (ARRAY['pg_class'::regclass] || 7)::text;

SELECT array_agg(oid::regclass ORDER BY relname)::text, (array_agg(DISTINCT relnamespace::regnamespace) FILTER (WHERE relkind = 'r'))::text,
       mode() WITHIN GROUP (ORDER BY relnamespace::regnamespace), percentile_disc(0) WITHIN GROUP (ORDER BY relnamespace::regnamespace), max(relnamespace::regnamespace)
FROM pg_class WHERE oid = ANY (ARRAY['assets'::regclass, 'busy']);

SELECT ARRAY(SELECT oid::regclass FROM pg_class WHERE relname = 'assets')::text, ARRAY(SELECT oid::regclass FROM pg_class WHERE false)::text,
       unnest(ARRAY['assets'::regclass]), u FROM unnest(ARRAY['busy'::regclass]) u;

SELECT lag(oid::regclass) OVER w, lead(oid::regclass, 1, 'readings') OVER w, first_value(oid::regclass) OVER w, (array_agg(oid::regclass) OVER w)::text
FROM pg_class WHERE relname IN ('assets', 'busy') WINDOW w AS (ORDER BY relname) ORDER BY relname;

WITH twice (x) AS (SELECT 'assets'::regclass UNION SELECT 'assets') SELECT x, b.x FROM twice a FULL JOIN twice b USING (x);

SELECT oid::regclass::text, CASE relkind WHEN 'r' THEN oid::regclass ELSE 'readings' END, coalesce(to_regclass('none'), 0),
       coalesce('pg_class'::regclass, 7::oid), CASE WHEN true THEN 'pg_class'::regclass ELSE 7::oid END, nullif('pg_class'::regclass, 0), pg_typeof(oid::regclass)::text, json_build_object('a', oid::regclass)::text
FROM pg_class WHERE relname IN ('assets', 'busy') ORDER BY relname;

SELECT x::text, 'busy'::regclass FROM (SELECT oid::regclass FROM pg_class WHERE relname = 'assets') s (x) GROUP BY ROLLUP (x, 2) ORDER BY 1, 2;

-- Rights to what exists, and to oids of nothing.
SELECT has_table_privilege('assets', 'select'), has_table_privilege(7::oid, 'select'), has_table_privilege(NULL, 'select'), has_table_privilege('pg_class'::regclass, 'select'),
       has_column_privilege('"Odd.one"', 'select', 'select'), has_column_privilege(current_user, '"Odd.one"', 2::int2, 'select'), has_column_privilege('assets', 99::int2, 'select'),
       has_schema_privilege(2200::oid, 'usage'), has_database_privilege(current_database(), 'connect'),
       (SELECT bool_and(has_database_privilege(10::oid, oid, 'connect') AND has_database_privilege(datname, 'connect')) FROM pg_database);
SELECT CASE WHEN to_regclass('none') IS NOT NULL THEN has_any_column_privilege('none', 'select') END,
       CASE WHEN false THEN has_column_privilege('none', 'farm', 'select') WHEN false THEN has_column_privilege('assets', 'none', 'select') END,
       CASE WHEN EXISTS (SELECT 1 FROM pg_namespace WHERE nspname = 'none') THEN has_schema_privilege('none', 'usage') END,
       CASE WHEN EXISTS (SELECT 1 FROM pg_database WHERE datname = 'none') THEN has_database_privilege('none', 'connect') END,
       CASE WHEN EXISTS (SELECT 1 FROM pg_roles WHERE rolname = 'nobody') THEN has_table_privilege('nobody', 'assets', 'select') END,
       to_regclass('none') IS NOT NULL AND has_table_privilege('none', 'select'), to_regclass('none') IS NULL OR has_table_privilege('none', 'select'),
       coalesce(true, has_table_privilege('none', 'select'));
SELECT count(*) FROM (SELECT has_table_privilege('none', 'select') AS may FROM pg_tables WHERE tablename = 'none') found;
SELECT bool_and(has_table_privilege('none', 'select')) FROM pg_tables WHERE tablename = 'none';
SELECT count(*) FROM assets WHERE to_regclass('none') IS NOT NULL AND has_table_privilege('none', 'select');
SELECT count(*) FROM assets WHERE CASE WHEN rated < -1 THEN has_table_privilege('none', 'select') ELSE true END;

-- Npgsql tells arrays by their receiving function, and Sequelize collects the names of columns.
SELECT p.proname FROM pg_type t JOIN pg_proc p ON p.oid = t.typreceive WHERE t.typname = '_text';
SELECT array_agg(attname ORDER BY attnum), array_agg(attname ORDER BY attnum)::text, 'ok' = ANY (array_agg(attname))
FROM pg_attribute WHERE attrelid = '"Odd.one"'::regclass AND attnum > 0;
SELECT character_set_name FROM information_schema.character_sets;
