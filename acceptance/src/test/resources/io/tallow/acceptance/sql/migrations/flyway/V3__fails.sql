ALTER TABLE readings RENAME TO lost;
DELETE FROM assets WHERE turbine = 't2';
INSERT INTO assets (turbine, rated_mw) VALUES ('t1', 1);
