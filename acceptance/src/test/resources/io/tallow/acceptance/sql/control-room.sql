-- Everyday statements of a control room, one a line, as of 2026-01-01 01:00 UTC.
CREATE TABLE scada (time TIMESTAMPTZ, farm TEXT, turbine TEXT, power DOUBLE PRECISION, avail DOUBLE PRECISION, wind DOUBLE PRECISION, dir DOUBLE PRECISION, energy BIGINT, status BIGINT, PRIMARY KEY (farm, turbine, time));
CREATE TABLE assets (time TIMESTAMPTZ, turbine TEXT, rated DOUBLE PRECISION, node TEXT, PRIMARY KEY (turbine, time));
CREATE TABLE setpoints (time TIMESTAMPTZ, farm TEXT, limit_kw DOUBLE PRECISION, PRIMARY KEY (farm, time));
CREATE TABLE alarms (time TIMESTAMPTZ, turbine TEXT, code TEXT, active BOOLEAN, PRIMARY KEY (turbine, code, time));
INSERT INTO scada VALUES ('2026-01-01 00:00Z','a','a1',800,800,7.2,350,1000,1),('2026-01-01 00:10Z','a','a1',900,950,7.6,10,1150,1),('2026-01-01 00:20Z','a','a1',500,1200,8.4,5,1233,2),('2026-01-01 00:50Z','a','a1',520,1300,8.9,355,40,2),('2026-01-01 00:55Z','a','a1',1310,1310,9.0,2,149,1),('2026-01-01 00:00Z','a','a2',700,700,6.9,180,500,1),('2026-01-01 00:10Z','a','a2',0,750,7.1,185,560,3),('2026-01-01 00:00Z','b','b1',1500,1500,10.1,270,9000,1),('2026-01-01 00:30Z','b','b1',1900,1900,11.4,280,9850,1),('2026-01-01 00:55Z','b','b1',2000,2050,12.2,275,10660,1),('2026-01-01 00:55Z','b','b2',1700,1700,10.8,265,70,1);
INSERT INTO assets VALUES ('2020-01-01Z','a1',2050,'N1'),('2020-01-01Z','a2',2050,'N1'),('2020-01-01Z','b1',2050,'N2'),('2020-01-01Z','b2',3000,'N1'),('2020-01-01Z','b3',3000,'N2');
INSERT INTO setpoints VALUES ('2025-12-31 12:00Z','a',4000),('2026-01-01 00:15Z','a',500),('2026-01-01 00:52Z','a',4000),('2025-12-01Z','b',5000);
INSERT INTO alarms VALUES ('2026-01-01 00:08Z','a2','pitch',true),('2026-01-01 00:20Z','b1','oil',true),('2026-01-01 00:40Z','b1','oil',false);

-- Current power per farm
SELECT farm, sum(power) FROM (SELECT DISTINCT ON (farm, turbine) farm, power FROM scada WHERE time > '2026-01-01 00:45Z' ORDER BY farm, turbine, time DESC) t GROUP BY 1 ORDER BY 1;
-- Turbines silent for 15 minutes
SELECT turbine, max(time) FROM scada GROUP BY 1 HAVING max(time) < timestamptz '2026-01-01 01:00Z' - interval '15 minutes' ORDER BY 1;
-- Registered turbines with no recent data, including those that never reported
SELECT turbine FROM assets a WHERE NOT EXISTS (SELECT 1 FROM scada s WHERE s.turbine = a.turbine AND s.time > '2026-01-01 00:45Z') ORDER BY 1;
-- Ramp rate in kW/min
SELECT turbine, time, (power - lag(power) OVER w) / (extract(epoch FROM time - lag(time) OVER w) / 60) AS ramp FROM scada WINDOW w AS (PARTITION BY turbine ORDER BY time) ORDER BY 1, 2;
-- Ramp of a farm's 10-minute totals
SELECT farm, b, p - lag(p) OVER (PARTITION BY farm ORDER BY b) FROM (SELECT farm, date_bin('10 minutes', time, '2000-01-01Z') b, sum(power) p FROM scada GROUP BY 1, 2) t ORDER BY 1, 2;
-- Energy from power (trapezoid), kWh
SELECT turbine, sum(e) FROM (SELECT turbine, (power + lag(power) OVER w) / 2 * extract(epoch FROM time - lag(time) OVER w) / 3600 e FROM scada WINDOW w AS (PARTITION BY turbine ORDER BY time)) t GROUP BY 1 ORDER BY 1;
-- Energy from a meter that resets
SELECT turbine, sum(CASE WHEN d < 0 THEN energy ELSE d END) FROM (SELECT turbine, energy, energy - lag(energy) OVER (PARTITION BY turbine ORDER BY time) d FROM scada) t GROUP BY 1 ORDER BY 1;
-- Rolling 10-minute mean
SELECT turbine, time, avg(power) OVER (PARTITION BY turbine ORDER BY time RANGE BETWEEN interval '10 minutes' PRECEDING AND CURRENT ROW) FROM scada ORDER BY 1, 2;
-- Curtailed power per farm and half hour
SELECT farm, date_bin('30 minutes', time, '2000-01-01Z') b, avg(greatest(avail - power, 0)) FILTER (WHERE status = 2) FROM scada GROUP BY 1, 2 ORDER BY 1, 2;
-- Load per grid node (asset table)
SELECT a.node, sum(s.power), sum(s.power) / sum(a.rated) FROM (SELECT DISTINCT ON (turbine) turbine, power FROM scada ORDER BY turbine, time DESC) s JOIN assets a USING (turbine) GROUP BY 1 ORDER BY 1;
-- Only the turbines behind one grid node
SELECT turbine, max(power) FROM scada WHERE turbine IN (SELECT turbine FROM assets WHERE node = 'N1') GROUP BY 1 ORDER BY 1;
-- Samples above the set-point in force (as-of join)
SELECT s.turbine, s.time, s.power, p.limit_kw FROM scada s CROSS JOIN LATERAL (SELECT limit_kw FROM setpoints p WHERE p.farm = s.farm AND p.time <= s.time ORDER BY p.time DESC LIMIT 1) p WHERE s.power > p.limit_kw ORDER BY 1, 2;
-- Top 2 turbines of each farm
SELECT * FROM (SELECT farm, turbine, avg(power) p, row_number() OVER (PARTITION BY farm ORDER BY avg(power) DESC) r FROM scada GROUP BY 1, 2) t WHERE r <= 2 ORDER BY 1, 4;
-- Power curve in 0.5 m/s bins
SELECT round(wind * 2) / 2 AS bin, count(*), avg(power), percentile_cont(0.5) WITHIN GROUP (ORDER BY power) FROM scada WHERE status = 1 GROUP BY 1 ORDER BY 1;
-- Wind rose
SELECT width_bucket(dir, 0, 360, 12) AS sector, count(*) FROM scada GROUP BY 1 ORDER BY 1;
-- Mean wind direction
SELECT turbine, round(mod((degrees(atan2(avg(sin(radians(dir))), avg(cos(radians(dir))))) + 360)::numeric, 360), 1) FROM scada GROUP BY 1 ORDER BY 1;
-- Time in each status
SELECT turbine, status, sum(extract(epoch FROM nxt - time)) FROM (SELECT turbine, status, time, lead(time, 1, '2026-01-01 01:00Z') OVER (PARTITION BY turbine ORDER BY time) nxt FROM scada) t GROUP BY 1, 2 ORDER BY 1, 2;
-- Alarms that are active now
SELECT turbine, code, time FROM (SELECT DISTINCT ON (turbine, code) * FROM alarms ORDER BY turbine, code, time DESC) t WHERE active ORDER BY 1;
-- Alarm codes per turbine, in one cell
SELECT turbine, string_agg(DISTINCT code, ',' ORDER BY code) FROM alarms GROUP BY 1 ORDER BY 1;
-- Farm totals and a fleet total
SELECT farm, sum(power) FROM scada WHERE time = '2026-01-01 00:55Z' GROUP BY ROLLUP (farm) ORDER BY 1;
-- This half hour beside the one before
SELECT 'now' AS w, avg(power) FROM scada WHERE time >= '2026-01-01 00:30Z' UNION ALL SELECT 'before', avg(power) FROM scada WHERE time < '2026-01-01 00:30Z' ORDER BY 1;
-- Rows at the newest time
SELECT turbine, power FROM scada WHERE time = (SELECT max(time) FROM scada) ORDER BY 1;
-- Anemometer check
SELECT farm, round(corr(power, wind)::numeric, 4), round(regr_slope(power, wind)::numeric, 2) FROM scada GROUP BY 1 ORDER BY 1;
-- Daily report in local time
SELECT to_char(time AT TIME ZONE 'Europe/Berlin', 'YYYY-MM-DD') AS day, sum(power) FROM scada GROUP BY 1 ORDER BY 1;
-- Dashboard variable
SELECT DISTINCT turbine FROM scada WHERE farm = 'a' ORDER BY 1;
-- P10, P50 and P90 at once
SELECT farm, percentile_cont(ARRAY[0.1, 0.5, 0.9]) WITHIN GROUP (ORDER BY power) FROM scada GROUP BY 1 ORDER BY 1;
-- Store 10-minute rollups
CREATE TABLE scada_10m (time TIMESTAMPTZ, farm TEXT, power DOUBLE PRECISION, PRIMARY KEY (farm, time));
INSERT INTO scada_10m SELECT date_bin('10 minutes', time, '2000-01-01Z'), farm, avg(power) FROM scada GROUP BY 1, 2;
SELECT * FROM scada_10m ORDER BY 1, 2;
-- A view for the dashboards
CREATE VIEW curtailed AS SELECT time, turbine, avail - power AS lost FROM scada;
SELECT turbine, sum(lost) FROM curtailed GROUP BY 1 ORDER BY 1;
