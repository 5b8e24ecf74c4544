ALTER TABLE assets RENAME COLUMN rated TO rated_kw;
ALTER TABLE assets ADD COLUMN rated_mw NUMERIC(5, 2);
UPDATE assets SET rated_mw = rated_kw / 1000.0;
ALTER TABLE assets ALTER COLUMN rated_mw SET NOT NULL;
CREATE TABLE clean (LIKE readings INCLUDING ALL, quality SMALLINT NOT NULL DEFAULT 192);
INSERT INTO clean (time, turbine, n) SELECT time, turbine, n FROM readings;
ALTER TABLE readings RENAME TO readings_old;
ALTER TABLE clean RENAME TO readings;
