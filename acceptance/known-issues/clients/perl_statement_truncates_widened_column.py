#!/usr/bin/env python3
"""After INT is widened to BIGINT, a reused server-side statement of DBD::MariaDB returns truncated values.

The driver keeps the result types of the first execution, and the router checks only the names. MySQL 8.4 gives
the same values. With --control the statement is prepared again. Needs `perl` with DBD::MariaDB.
"""
import subprocess

from cluster_fixture import Cluster, report_case, run_script

SOURCE = """
use DBI;
my ($port, $user, $password, $prepares_again) = @ARGV;
my $connection = DBI->connect("dbi:MariaDB:orders;host=127.0.0.1;port=$port;mariadb_server_prepare=1",
                              $user, $password, {RaiseError => 1, PrintError => 0});
$connection->do('CREATE TABLE account (id INT PRIMARY KEY, balance INT)');
$connection->do('INSERT INTO account VALUES (1, 5)');
my $sql = 'SELECT balance FROM account WHERE id = ?';
my $select = $connection->prepare($sql);
$connection->selectall_arrayref($select, undef, 1);
$connection->do('ALTER TABLE account MODIFY balance BIGINT');
$connection->do('UPDATE account SET balance = 5000000000 WHERE id = 1');
$select = $connection->prepare($sql) if $prepares_again;
print eval { $connection->selectall_arrayref($select, undef, 1)->[0][0] } // "error $DBI::err";
"""


def check_balance(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        actual = subprocess.check_output(
            ["perl", "-e", SOURCE, str(cluster.router_ports[0]), cluster.user, cluster.password, str(int(arguments.control))],
            text=True, timeout=60)
        return report_case("after the widening", "5000000000, or error 9001", actual, actual in ("5000000000", "error 9001"))


run_script(check_balance, __doc__)
