#!/usr/bin/env python3
"""After ADD ... AFTER or a reorder, a reused DBD::MariaDB handle (default client-side prepare) returns values under the wrong names.

With --control the table is not changed. Needs perl with DBD::MariaDB.
"""
import subprocess

from cluster_fixture import Cluster, execute, report_case, run_script

SOURCE = r"""
use DBI;
my ($port, $user, $password, $ddl) = @ARGV;
my $dbh = DBI->connect("DBI:MariaDB:database=orders;host=127.0.0.1;port=$port", $user, $password, {RaiseError => 1});
$dbh->{HandleError} = sub { return 0 if $_[1]->state ne "40001"; print "40001"; exit };
for my $round (0, 1) {
  $dbh->do($ddl) if $round && $ddl;
  my $sth = $dbh->prepare_cached('SELECT * FROM item WHERE id = ?');
  $sth->execute(1);
  my ($key) = keys %{$sth->fetchall_hashref('id')};
  $sth->execute(1);
  my $row = $sth->fetchrow_hashref('NAME_lc');
  $sth->finish;
  print "key=$key id=$row->{id} price=$row->{price} quantity=$row->{quantity}\n" if $round;
}
"""


def check_labels(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        results = []
        for ddl in ["ALTER TABLE item ADD discount INT DEFAULT 9 AFTER id", "ALTER TABLE item MODIFY quantity INT FIRST"]:
            execute(connection, "DROP TABLE IF EXISTS item")
            execute(connection, "CREATE TABLE item (id INT PRIMARY KEY, price INT, quantity INT)")
            execute(connection, "INSERT INTO item VALUES (1, 100, 2)")
            result = subprocess.run(["perl", "-e", SOURCE, str(cluster.router_ports[0]), cluster.user, cluster.password,
                                     "" if arguments.control else ddl], capture_output=True, text=True, timeout=60, check=True)
            expected, actual = "key=1 id=1 price=100 quantity=2", result.stdout.strip()
            results.append(report_case(ddl, expected + ", or 40001", actual, actual in (expected, "40001")))
        return all(results)


run_script(check_labels, __doc__)
