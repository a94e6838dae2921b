<?php
// Prints the outcome of the drivers' usual calls. Arguments: port, database, password.
[, $port, $database, $password] = $argv;

function printValue($value) {
    echo json_encode($value), "\n";
}

foreach ([true, false] as $emulatesPrepares) {
    $pdo = new PDO("mysql:host=127.0.0.1;port=$port;dbname=$database;charset=utf8mb4", "shop", $password,
        [PDO::ATTR_EMULATE_PREPARES => $emulatesPrepares]);
    $pdo->prepare("SET NAMES 'utf8mb4' COLLATE 'utf8mb4_unicode_ci'")->execute();
    $pdo->prepare("SET SESSION sql_mode = 'STRICT_TRANS_TABLES'")->execute();
    $pdo->exec("CREATE TEMPORARY TABLE draft (id SERIAL, name TEXT); SET @a = 1");
    $pdo->beginTransaction();
    $pdo->prepare("INSERT INTO draft (name) VALUES (?)")->execute(["é"]);
    printValue([$pdo->lastInsertId(), $pdo->inTransaction(), $pdo->commit()]);
    $call = $pdo->prepare("CALL list_codes(?, @total)");
    $call->bindValue(1, 2, PDO::PARAM_INT);
    $call->execute();
    do {
        printValue($call->fetchAll(PDO::FETCH_ASSOC));
    } while ($call->nextRowset());
    $pdo->query("SELECT SQL_CALC_FOUND_ROWS * FROM currency LIMIT 1")->fetchAll();
    printValue($pdo->query("SELECT FOUND_ROWS(), @total, @a")->fetchAll(PDO::FETCH_ASSOC));
}

$mysqli = new mysqli("127.0.0.1", "shop", $password, $database, (int) $port);
$mysqli->set_charset("utf8mb4");
$mysqli->multi_query("SET @a = 5; SELECT @a; SELECT 1 / 0");
do {
    $result = $mysqli->store_result();
    printValue($result ? $result->fetch_all() : $mysqli->affected_rows);
} while ($mysqli->next_result());
printValue($mysqli->get_warnings()->message);
$mysqli->begin_transaction(MYSQLI_TRANS_START_WITH_CONSISTENT_SNAPSHOT | MYSQLI_TRANS_START_READ_ONLY);
$mysqli->savepoint("first");
$mysqli->commit(MYSQLI_TRANS_COR_AND_NO_CHAIN | MYSQLI_TRANS_COR_NO_RELEASE);
$mysqli->change_user("shop", $password, $database);
printValue([$mysqli->query("SELECT @a")->fetch_all(), str_starts_with($mysqli->stat(), "Uptime")]);
