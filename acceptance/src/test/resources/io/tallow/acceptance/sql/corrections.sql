DELETE FROM t WHERE turbine = 't1' AND time >= '2024-07-10 00:30Z' AND time < '2024-07-10 00:50Z'
DELETE FROM t WHERE farm = 'f0' AND turbine = 't2'
DELETE FROM t WHERE wind > 60
DELETE FROM t WHERE turbine <> 't1'
DELETE FROM t WHERE turbine <> ANY (NULL::text[])
DELETE FROM t WHERE turbine <> ALL (SELECT turbine FROM assets)
DELETE FROM t WHERE turbine NOT IN (SELECT note FROM assets)
DELETE FROM t WHERE turbine IN (SELECT turbine FROM assets WHERE rated > 2500)
DELETE FROM t WHERE (turbine, status) IN (SELECT turbine, 1 FROM assets)
DELETE FROM t WHERE time = (SELECT max(time) FROM t)
DELETE FROM t WHERE power > (SELECT avg(power) FROM t AS o WHERE o.turbine = t.turbine)
DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM assets a WHERE a.turbine = t.turbine)
DELETE FROM t AS r USING assets a WHERE a.turbine = r.turbine AND r.power > a.rated / 4
DELETE FROM public.t WHERE turbine LIKE '%3' OR wind IS NULL
DELETE FROM t WHERE false
DELETE FROM t WHERE true
DELETE FROM t
DELETE FROM assets
DELETE FROM assets RETURNING *
DELETE FROM t WHERE status = 2 RETURNING turbine, time, power * 2 AS twice
DELETE FROM t WHERE 1 / (status - 3) = 7
DELETE FROM t WHERE nothing = 1
DELETE FROM t WHERE power
DELETE FROM nowhere
WITH big AS (SELECT turbine FROM assets WHERE rated > 2500) DELETE FROM t WHERE turbine IN (SELECT * FROM big)
UPDATE t SET wind = NULL WHERE wind > 60
UPDATE t SET wind = NULL, power = power * 0.98 WHERE wind > 60
UPDATE t SET wind = power, power = wind
UPDATE t SET (wind, status) = (1.5, DEFAULT) WHERE turbine = 't0'
UPDATE t SET status = 2.5, power = '12.25', alarm = turbine || '/' || status WHERE extract(minute FROM time) < 20
UPDATE t r SET power = CASE WHEN r.wind IS NULL THEN 0 ELSE least(r.power, 300) END
UPDATE t SET power = (SELECT max(rated) FROM assets) WHERE status = 1
UPDATE t SET power = coalesce((SELECT rated FROM assets a WHERE a.turbine = t.turbine), -1)
UPDATE t SET power = power / a.rated, alarm = a.note FROM assets a WHERE a.turbine = t.turbine
UPDATE t SET status = status + 1 WHERE turbine = 't1' RETURNING time, status, status * power
UPDATE t SET status = 10 / (status - 3)
UPDATE t SET status = 9223372036854775807 + status
UPDATE t SET status = 'many'
UPDATE t SET status = alarm
UPDATE t SET status = 1, status = 2
UPDATE t SET status = max(status)
UPDATE t SET status = row_number() OVER ()
UPDATE t SET nothing = 1
UPDATE assets SET limit_kw = NULL WHERE turbine = 't1'
UPDATE assets SET rated = NULL, limit_kw = NULL, note = NULL
UPDATE assets SET limit_kw = s.most FROM (SELECT turbine, max(power) AS most FROM t GROUP BY 1) s WHERE s.turbine = assets.turbine RETURNING *
INSERT INTO assets (turbine, limit_kw) VALUES ('t1', NULL) ON CONFLICT (turbine) DO UPDATE SET limit_kw = EXCLUDED.limit_kw
INSERT INTO assets VALUES ('t1', 1, 2), ('t9', 3, 4) ON CONFLICT (turbine) DO UPDATE SET rated = excluded.rated
INSERT INTO assets (turbine) VALUES ('t1') ON CONFLICT (turbine) DO UPDATE SET rated = excluded.rated
INSERT INTO assets VALUES ('t1', 1, 2) ON CONFLICT ON CONSTRAINT assets_pkey DO UPDATE SET rated = assets.rated + excluded.rated, turbine = excluded.turbine
INSERT INTO assets AS a VALUES ('t1', 2500), ('t2', 2500) ON CONFLICT (turbine) DO UPDATE SET rated = excluded.rated WHERE a.rated < excluded.rated RETURNING *
INSERT INTO assets VALUES ('t1', 1), ('t1', 2) ON CONFLICT (turbine) DO UPDATE SET rated = assets.rated + 1
INSERT INTO assets VALUES ('t1', 1) ON CONFLICT (turbine) DO UPDATE SET rated = rated + 1
INSERT INTO assets VALUES ('t1', 1) ON CONFLICT (rated) DO NOTHING
INSERT INTO assets VALUES ('t1', 1), ('t8', 2), ('t8', 3) ON CONFLICT DO NOTHING RETURNING turbine, rated
INSERT INTO assets VALUES ('t3', 4200, NULL) RETURNING turbine, rated / 2
INSERT INTO t SELECT time + INTERVAL '30 minutes', farm, turbine, -1 FROM t ON CONFLICT DO NOTHING
INSERT INTO t (time, farm, turbine, wind) SELECT time, farm, turbine, nullif(status, 1) FROM t ON CONFLICT (farm, turbine, time) DO UPDATE SET wind = excluded.wind
