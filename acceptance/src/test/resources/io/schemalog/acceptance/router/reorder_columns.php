<?php
// Usage: php reorder_columns.php OPTION_FILE
// Repeats a prepared SELECT * with PDO while the table's columns are reordered, then binds mysqli's
// results before executing.

$options = parse_ini_file($argv[1], false, INI_SCANNER_RAW);
$pdo = new PDO(
    "mysql:host={$options['host']};port={$options['port']};dbname=orders;charset=utf8mb4",
    $options['user'],
    $options['password'],
    [PDO::ATTR_EMULATE_PREPARES => false]
);

function printRow(PDOStatement $statement): void
{
    try {
        $statement->execute([1]);
        echo json_encode($statement->fetchAll(PDO::FETCH_ASSOC)[0]), "\n";
    } catch (PDOException $error) {
        echo "error {$error->errorInfo[1]}\n";
    }
}

$pdo->exec('CREATE TABLE transfer (id INT PRIMARY KEY, sender TEXT, receiver TEXT)');
$pdo->exec("INSERT INTO transfer VALUES (1, 'from', 'to')");
$sql = 'SELECT * FROM transfer WHERE id = ?';
$select = $pdo->prepare($sql);
printRow($select);
$pdo->exec('ALTER TABLE transfer MODIFY receiver TEXT AFTER id');
printRow($select);
printRow($pdo->prepare($sql));

$mysqli = new mysqli($options['host'], $options['user'], $options['password'], 'orders', (int) $options['port']);
$statement = $mysqli->prepare('SELECT receiver, sender FROM transfer WHERE id = 1');
$statement->bind_result($receiver, $sender);
$statement->execute();
$statement->fetch();
$statement->close();
echo "bound $receiver $sender\n";

$statement = $mysqli->prepare('SELECT 1 + 2');
$statement->bind_result($sum);
$statement->execute();
$statement->fetch();
echo "bound $sum\n";
