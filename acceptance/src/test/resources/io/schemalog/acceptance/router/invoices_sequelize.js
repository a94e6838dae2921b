// Usage: node invoices_sequelize.js OPTION_FILE COLUMN
// Writes and reads invoices through Sequelize, with the customer in COLUMN, until standard input
// closes. Prints one line for each invoice.
const assert = require("assert");
const fs = require("fs");
const timers = require("timers/promises");
const { DataTypes, Sequelize } = require("sequelize");

async function runApplication(optionFile, column) {
  const lines = fs.readFileSync(optionFile, "utf8").split("\n");
  const { host, port, user, password } = Object.fromEntries(lines.map((line) => line.split("=")));
  const options = { dialect: "mysql", host, port: Number(port), logging: false };
  const sequelize = new Sequelize("orders", user, password, options);
  const Invoice = sequelize.define(
    "invoice",
    { customer: { type: DataTypes.STRING, field: column } },
    { timestamps: false, tableName: "invoice" },
  );
  let isStopped = false;
  process.stdin.on("end", () => (isStopped = true)).resume();
  for (let number = 0; !isStopped; number++) {
    const customer = `sequelize ${process.pid} ${number}`;
    const id = await sequelize.transaction(async (transaction) => {
      const invoice = await Invoice.create({ customer: "draft" }, { transaction });
      await invoice.reload({ transaction });
      await invoice.update({ customer }, { transaction });
      return invoice.id;
    });
    const found = await Invoice.findAll({ where: { customer }, raw: true });
    assert.deepEqual(found, [{ id, customer }]);
    console.log(customer);
    await timers.setTimeout(10);
  }
  await sequelize.close();
}

runApplication(process.argv[2], process.argv[3]);
