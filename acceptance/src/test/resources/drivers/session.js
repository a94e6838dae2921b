// Prints the outcome of the driver's usual calls. Arguments: port, database, password.
const mysql = require("mysql2/promise");

async function main([port, database, password]) {
  const login = { user: "shop", password, database };
  const connection = await mysql.createConnection({
    ...login,
    host: "127.0.0.1",
    port,
    multipleStatements: true,
  });
  const print = async (call) => console.log(JSON.stringify((await call)[0]));
  const printRows = async (call) => print(call.then(([results]) => results));
  await connection.query("SET time_zone = '+01:00', @limit = 2");
  await connection.execute("CREATE TEMPORARY TABLE draft (id SERIAL, name TEXT)");
  await connection.beginTransaction();
  const [inserted] = await connection.execute("INSERT INTO draft (name) VALUES (?)", ["é"]);
  console.log(inserted.insertId, inserted.affectedRows);
  await connection.commit();
  await print(connection.query("SELECT * FROM draft; SELECT ROW_COUNT(), 1 / 0; SHOW WARNINGS"));
  await printRows(connection.query("CALL list_codes(@limit, @total)"));
  await printRows(connection.execute("CALL list_codes(?, @total)", [1]));
  await print(connection.execute("SELECT @total, LAST_INSERT_ID() + ? AS id", [1]));
  await connection.ping();
  await connection.changeUser(login);
  await print(connection.query("SELECT @total, @@time_zone"));
  await connection.end();
}

main(process.argv.slice(2));
