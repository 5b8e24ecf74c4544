// Prints what the library "influx" reads from the server at a port.
const { InfluxDB } = require('influx');

async function main(port, panel) {
  const client = new InfluxDB({ host: '127.0.0.1', port: Number(port), database: 'farms' });
  await client.writePoints([{ measurement: 'node', tags: { k: 'a b' }, fields: { v: 1.5 }, timestamp: 1000 }]);
  const answers = [
    (await client.query(panel)).groups(),
    await client.query('SELECT * FROM node WHERE k = $k', { placeholders: { k: 'a b' }, precision: 'ms' }),
    await client.query(['SELECT last(*) FROM turbines', 'SELECT top(power, turbine, 3) FROM turbines']),
    (await client.getDatabaseNames()).includes('farms'),
    (await client.getMeasurements()).includes('grid'),
    await client.getSeries({ measurement: 'masts' }),
    await client.showRetentionPolicies(),
    (await client.ping(30000)).map((host) => host.online),
  ];
  console.log(JSON.stringify(answers));
}

main(...process.argv.slice(2)).catch((error) => {
  console.error(error);
  process.exit(1);
});
