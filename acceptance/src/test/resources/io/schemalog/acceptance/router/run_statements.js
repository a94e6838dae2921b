// Usage: node run_statements.js OPTION_FILE (DATABASE STATEMENT KEY)...
// Runs each statement with mysql2's cache of prepared statements, and prints rows as name=value.
const fs = require("fs");
const mysql = require("mysql2/promise");

async function runStatements(optionFile, steps) {
  const lines = fs.readFileSync(optionFile, "utf8").split("\n");
  const { host, port, user, password } = Object.fromEntries(lines.map((line) => line.split("=")));
  const connection = await mysql.createConnection({ host, port: Number(port), user, password });
  for (let index = 0; index < steps.length; index += 3) {
    await connection.query(`USE \`${steps[index]}\``);
    const values = steps[index + 1].includes("?") ? [steps[index + 2]] : [];
    const [rows, fields] = await connection.execute(steps[index + 1], values);
    for (const row of fields ? rows : []) {
      console.log(fields.map((field) => `${field.name}=${row[field.name]}`).join(" "));
    }
  }
  await connection.end();
}

runStatements(process.argv[2], process.argv.slice(3));
