// Drives a gateway through node-postgres, which sends every parameter as untyped text.
const assert = require('node:assert/strict');
const { Client } = require('pg');

async function main() {
  const client = new Client({ connectionString: process.argv[2] });
  await client.connect();
  await client.query(`CREATE TABLE t (time TIMESTAMP, farm TEXT, power DOUBLE PRECISION, status BIGINT,
                                      ok BOOLEAN, PRIMARY KEY (farm, time))`);
  const noon = new Date('2024-07-01T12:00:00.250Z');
  for (const farm of ['marge', 'a "quoted", farm', 'nord']) {
    const inserted = await client.query('INSERT INTO t VALUES ($1, $2, $3, $4, $5)',
      [noon, farm, 817.6, 9007199254740993n, farm === 'nord' ? null : true]);
    assert.equal(inserted.rowCount, 1);
  }

  const prepared = {
    name: 'by-farm',
    text: 'SELECT * FROM t WHERE farm = any($1) AND time >= $2 AND power > $3 ORDER BY farm LIMIT $4',
    values: [['a "quoted", farm', 'nord'], noon, 100, 10],
  };
  const row = { time: noon, power: 817.6, status: '9007199254740993' };
  for (let run = 0; run < 8; run++) {
    assert.deepEqual((await client.query(prepared)).rows,
      [{ ...row, farm: 'a "quoted", farm', ok: true }, { ...row, farm: 'nord', ok: null }]);
  }

  await client.query('ALTER TABLE t DROP COLUMN status, DROP COLUMN ok, ADD COLUMN pitch FLOAT8');
  assert.deepEqual((await client.query(prepared)).rows[1], { time: noon, farm: 'nord', power: 817.6, pitch: null });

  await assert.rejects(client.query('SELECT * FROM t WHERE power > $1', ['high']), { code: '22P02' });
  await assert.rejects(client.query('SELECT status FROM t'), { code: '42703' });
  const buckets = await client.query('SELECT time_bucket($1, time, $2) AS day FROM t LIMIT 1', ['1 day', 'Asia/Tokyo']);
  assert.deepEqual(buckets.rows, [{ day: new Date('2024-06-30T15:00:00Z') }]);
  await client.end();
  console.log('all checks passed');
}

main().catch((failure) => {
  console.error(failure);
  process.exit(1);
});
