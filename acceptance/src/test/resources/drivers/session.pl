# Prints the outcome of the driver's usual calls. Arguments: port, database, password.
use strict;
use DBI;
use JSON::PP;

my ($port, $database, $password) = @ARGV;
my $json = JSON::PP->new->canonical->ascii;
for my $prepares_on_server (0, 1) {
    my $connection = DBI->connect("DBI:MariaDB:host=127.0.0.1;port=$port", "shop", $password,
        { RaiseError => 1, mariadb_server_prepare => $prepares_on_server });
    $connection->do("USE `$database`", { mariadb_server_prepare => 0 });
    $connection->do("CREATE TEMPORARY TABLE draft (id SERIAL, name TEXT)");
    $connection->begin_work;
    $connection->do("INSERT INTO draft (name) VALUES (?)", undef, "\x{e9}");
    print $connection->last_insert_id, "\n";
    $connection->commit;
    my $call = $connection->prepare('CALL list_codes(2, @total)');
    $call->execute;
    print $json->encode($call->fetchall_arrayref), "\n";
    $call->finish;
    print $json->encode([
        $connection->selectall_arrayref('SELECT *, @total FROM draft'),
        [ $connection->primary_key(undef, undef, "currency") ],
        $connection->column_info(undef, undef, "currency", "%")->fetchall_arrayref([3, 5]),
        $connection->ping,
    ]), "\n";
}
