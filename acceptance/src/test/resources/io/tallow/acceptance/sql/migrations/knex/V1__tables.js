exports.up = async (knex) => {
  await knex.schema.createTable("readings", (table) => {
    table.string("turbine", 8);
    table.timestamp("time");
    table.bigInteger("n").notNullable();
    table.primary(["turbine", "time"]);
  });
  await knex.schema.createTable("assets", (table) => {
    table.increments();
    table.text("turbine").notNullable().unique();
    table.integer("rated").defaultTo(2050).comment("kW");
    table.timestamps(true, true);
  });
  await knex("assets").insert([{ turbine: "t1" }, { turbine: "t2" }]);
};
exports.down = async () => {};
