#!/usr/bin/env python3
"""A reused emulated PDO statement returns values under the wrong names after a reorder. Needs `php`.

With --control the statement is prepared on the server.
"""
import subprocess

from cluster_fixture import Cluster, report_case, run_script

SOURCE = """
[, $port, $user, $password, $emulates] = $argv;
$pdo = new PDO("mysql:host=127.0.0.1;port=$port;dbname=orders", $user, $password, [PDO::ATTR_EMULATE_PREPARES => (bool) $emulates]);
$pdo->exec("CREATE TABLE parcel (id INT PRIMARY KEY, sender VARCHAR(9), receiver VARCHAR(9))");
$pdo->exec("INSERT INTO parcel VALUES (1, 'ann', 'bob')");
$select = $pdo->prepare("SELECT * FROM parcel WHERE id = ?");
$select->execute([1]);
$select->fetchAll();
$pdo->exec("ALTER TABLE parcel MODIFY sender VARCHAR(9) AFTER receiver");
try {
    $select->execute([1]);
    $row = $select->fetch(PDO::FETCH_ASSOC);
    echo "sender={$row['sender']} receiver={$row['receiver']}";
} catch (PDOException $error) {
    echo "SQLSTATE ", $error->getCode();
}
"""


def check_column_names(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        actual = subprocess.run(["php", "-r", SOURCE, "--", str(cluster.router_ports[0]), cluster.user, cluster.password,
                                 "0" if arguments.control else "1"], capture_output=True, text=True, timeout=60, check=True).stdout
        expected = "sender=ann receiver=bob"
        return report_case("after the reorder", expected + ", or SQLSTATE 40001", actual, actual in (expected, "SQLSTATE 40001"))


run_script(check_column_names, __doc__)
