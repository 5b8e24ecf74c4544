exports.up = async (knex) => {
  await knex.schema.alterTable("assets", (table) => {
    table.renameColumn("rated", "rated_kw");
    table.decimal("rated_mw", 5, 2);
  });
  await knex("assets").update({ rated_mw: knex.raw("rated_kw / 1000.0") });
  await knex.schema.alterTable("assets", (table) => table.decimal("rated_mw", 5, 2).notNullable().alter());
  await knex.schema.createTableLike("clean", "readings", (table) => table.integer("quality").notNullable().defaultTo(192));
  await knex.raw("INSERT INTO clean (time, turbine, n) SELECT time, turbine, n FROM readings");
  await knex.schema.renameTable("readings", "readings_old");
  await knex.schema.renameTable("clean", "readings");
};
exports.down = async () => {};
