exports.up = async (knex) => {
  await knex.schema.renameTable("readings", "lost");
  await knex("assets").where({ turbine: "t2" }).delete();
  await knex("assets").insert({ turbine: "t1", rated_mw: 1 });
};
exports.down = async () => {};
