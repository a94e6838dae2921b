# Usage: perl dbd_mariadb.pl OPTION_FILE
# Connects with DBD::MariaDB's default settings, and writes and reads a row.
use strict;
use warnings;
use DBI;

my $database = DBI->connect(
    "DBI:MariaDB:database=orders;mariadb_read_default_file=$ARGV[0]", undef, undef, { RaiseError => 1 });
$database->do('INSERT INTO note (body) VALUES (?)', undef, 'perl');
print $database->selectrow_array('SELECT body FROM note WHERE id = ?', undef, $database->last_insert_id), "\n";
