// Usage: node bulk_create.js OPTION_FILE
// Creates three rows with Sequelize, then updates and deletes through the returned instances.
const fs = require("fs");
const { DataTypes, Sequelize } = require("sequelize");

function connect(optionFile, hooks) {
  const lines = fs.readFileSync(optionFile, "utf8").split("\n");
  const { host, port, user, password } = Object.fromEntries(lines.map((line) => line.split("=")));
  const options = { dialect: "mysql", host, port: Number(port), logging: false, hooks };
  const sequelize = new Sequelize("orders", user, password, options);
  sequelize.define("item", { name: DataTypes.TEXT }, { timestamps: false, tableName: "item" });
  return sequelize;
}

async function printNames(model) {
  console.log((await model.findAll()).map((item) => item.name).sort().join(" "));
}

async function runScenario(optionFile) {
  const sequelize = connect(optionFile, {});
  const { item } = sequelize.models;
  await sequelize.query("CREATE TABLE item (id INT AUTO_INCREMENT PRIMARY KEY, name TEXT)");
  await item.create({ id: 1, name: "old1" });
  await item.create({ id: 2, name: "old2" });
  const newItems = [{ name: "a" }, { name: "b" }, { name: "c" }];
  try {
    const created = await item.bulkCreate(newItems);
    await created[1].update({ name: "updated" });
    await created[2].destroy();
  } catch (error) {
    console.log(`error ${error.original.errno}`);
  }
  await printNames(item);

  const loader = connect(optionFile, {
    afterConnect: (connection) => connection.promise().query("SET needs_generated_keys = OFF"),
  });
  await loader.models.item.bulkCreate(newItems);
  await (await item.create({ name: "single" })).update({ name: "renamed" });
  await printNames(item);
  await Promise.all([sequelize.close(), loader.close()]);
}

runScenario(process.argv[2]);
