# Prints the outcome of the driver's usual calls. Arguments: port, database, password.
require "mysql2"

client = Mysql2::Client.new(
  host: "127.0.0.1", port: ARGV[0].to_i, username: "shop", password: ARGV[2], database: ARGV[1],
  encoding: "utf8mb4", flags: Mysql2::Client::FOUND_ROWS
)
client.query(<<~SQL)
  SET NAMES utf8mb4, @@SESSION.sql_mode = CONCAT(@@sql_mode, ',NO_AUTO_VALUE_ON_ZERO'),
    @@SESSION.sql_auto_is_null = 0, @@SESSION.wait_timeout = 2147483
SQL
p client.query("SELECT GET_LOCK('ruby', 0), @@wait_timeout").to_a
client.query("CREATE TEMPORARY TABLE draft (id SERIAL, name TEXT)")
client.prepare("INSERT INTO draft (name) VALUES (?)").tap { |insert| insert.execute("é"); p insert.last_id }
p client.query("SELECT *, 1 / 0 FROM draft", stream: true, cache_rows: false).to_a, client.warning_count
p client.prepare("SELECT * FROM currency ORDER BY 1").execute.to_a
client.set_server_option(Mysql2::Client::OPTION_MULTI_STATEMENTS_ON)
p client.query("UPDATE draft SET name = name; SELECT ROW_COUNT()"), client.query_info
p client.store_result.to_a while client.next_result
client.set_server_option(Mysql2::Client::OPTION_MULTI_STATEMENTS_OFF)
begin
  client.query("SELECT 1; SELECT 2")
rescue Mysql2::Error => error
  p error.error_number
end
p client.query("CALL list_codes(1, @total)").to_a
client.abandon_results!
client.select_db(ARGV[1])
p client.ping, client.query("SELECT RELEASE_LOCK('ruby'), @total").to_a
