// Usage: node inspect_node.js OPTION_FILE knex|sequelize
// Inspects the table invoice, then creates a table and changes it through the library.
const fs = require("fs");

async function inspectWithKnex(connection) {
  const knex = require("knex")({ client: "mysql2", connection });
  console.log(await knex.schema.hasTable("invoice"), await knex.schema.hasTable("missing"));
  const { customer } = await knex("invoice").columnInfo();
  console.log(customer.type, customer.maxLength, customer.nullable);
  await knex.schema.createTable("knex_note", (table) => {
    table.increments("id");
    table.string("draft");
  });
  await knex.schema.alterTable("knex_note", (table) => table.renameColumn("draft", "body"));
  const hasColumn = (name) => knex.schema.hasColumn("knex_note", name);
  console.log(await hasColumn("draft"), await hasColumn("body"));
  await knex.destroy();
}

async function inspectWithSequelize({ host, port, user, password, database }) {
  const { DataTypes, Sequelize } = require("sequelize");
  const options = { dialect: "mysql", host, port, logging: false };
  const sequelize = new Sequelize(database, user, password, options);
  const schema = sequelize.getQueryInterface();
  console.log(await schema.tableExists("invoice"), await schema.tableExists("missing"));
  console.log(...(await schema.showIndex("invoice")).map((index) => index.name));
  sequelize.define("memo", { title: DataTypes.STRING }, { indexes: [{ fields: ["title"] }] });
  await sequelize.sync();
  sequelize.define("memo", { title: DataTypes.STRING, body: DataTypes.TEXT });
  await sequelize.sync({ alter: true });
  console.log(...Object.keys(await schema.describeTable("memos")));
  await sequelize.close();
}

const [optionFile, library] = process.argv.slice(2);
const lines = fs.readFileSync(optionFile, "utf8").split("\n");
const { host, port, user, password } = Object.fromEntries(lines.map((line) => line.split("=")));
const inspect = library === "knex" ? inspectWithKnex : inspectWithSequelize;
inspect({ host, port: Number(port), user, password, database: "orders" }).catch((error) => {
  console.error(error);
  process.exit(1);
});
