// Drives a gateway through Sequelize, which sets its zone by an interval and makes its own tables.
const assert = require('node:assert/strict');
const { DataTypes, Op, Sequelize } = require('sequelize');

async function main() {
  const sequelize = new Sequelize(process.argv[2], { logging: false, timezone: '+05:30' });
  const Asset = sequelize.define('asset', {
    turbine: { type: DataTypes.STRING, allowNull: false, unique: true },
    rated: DataTypes.INTEGER,
  });
  const Reading = sequelize.define('reading', {
    turbine: { type: DataTypes.TEXT, primaryKey: true },
    time: { type: DataTypes.DATE, primaryKey: true },
    power: DataTypes.DOUBLE,
  }, { timestamps: false });
  await sequelize.sync();
  // This time it finds the tables in the catalog.
  await sequelize.sync();

  const asset = await Asset.create({ turbine: 't1', rated: 2000 });
  await asset.update({ rated: 2050 });
  await assert.rejects(Asset.create({ turbine: 't1' }), { name: 'SequelizeUniqueConstraintError' });
  await assert.rejects(sequelize.transaction(async (transaction) => {
    await Asset.destroy({ where: {}, transaction });
    throw new Error('undone');
  }), /undone/);
  assert.equal((await Asset.findByPk(asset.id)).rated, 2050);

  const minute = (n) => new Date(Date.UTC(2024, 6, 1, 12, n));
  await Reading.bulkCreate([0, 1, 2].map((n) => ({ turbine: 't1', time: minute(n), power: 800 + n })));
  assert.equal(await Reading.sum('power', { where: { time: { [Op.gte]: minute(1) } } }), 1603);
  assert.deepEqual(await Reading.findOne({ order: [['time', 'DESC']], raw: true }),
    { turbine: 't1', time: minute(2), power: 802 });
  assert.deepEqual(Object.keys(await Reading.describe()).sort(), ['power', 'time', 'turbine']);

  await sequelize.drop();
  assert.deepEqual(await sequelize.getQueryInterface().showAllTables(), []);
  await sequelize.close();
  console.log('all checks passed');
}

main().catch((failure) => {
  console.error(failure);
  process.exit(1);
});
