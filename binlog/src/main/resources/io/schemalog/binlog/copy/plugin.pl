# Reduces pt-online-schema-change to copying chunks into a table that Schemalog has prepared.
# PtOnlineSchemaChange.java is the other side of the standard input and output.
package pt_online_schema_change_plugin;

use strict;
use warnings;
use List::Util qw(max min);
use POSIX ();

my $MAX_CHUNK_SIZE = 100_000;

# Without cleanup tasks: Schemalog owns the tables and triggers.
sub exit_with_line {
    my ($status, $line) = @_;
    print "$line\n";
    POSIX::_exit($status);
}

sub read_line {
    my $line = <STDIN> // exit_with_line(1, 'Schemalog has ended');
    chomp $line;
    return $line;
}

# Replaces a function of the tool with $wrapper, whose first argument is the original.
sub wrap_function {
    my ($name, $wrapper) = @_;
    no strict 'refs';
    no warnings 'redefine';
    exit_with_line(1, "this version of the tool has no function $name") unless defined &$name;
    my $original = \&$name;
    *$name = sub { $wrapper->($original, @_) };
}

sub new {
    my ($class, %args) = @_;
    my ($uuid, $needs_tls, $sql_mode, $time_zone, $database, $table, $targets, $sources, $position)
        = map { pack 'H*', $_ } split / /, read_line(), -1;
    $SIG{$_} = 'DEFAULT' for qw(HUP INT PIPE TERM);

    my $dbh = $args{cxn}->dbh();
    exit_with_line(1, 'the address is that of another server')
        if $dbh->selectrow_array('SELECT @@server_uuid') ne $uuid;
    exit_with_line(1, 'the connection is not encrypted')
        if $needs_tls && !($dbh->selectrow_array("SHOW SESSION STATUS LIKE 'Ssl_cipher'"))[1];
    # Binary strings keep the bytes of every key. READ COMMITTED locks no gaps.
    $dbh->{mysql_enable_utf8} = 0;
    $dbh->do(
        "SET NAMES binary, sql_mode = ?, time_zone = ?, transaction_isolation = 'READ-COMMITTED',"
            . ' max_execution_time = 0, sql_select_limit = 18446744073709551615, sql_big_selects = 1',
        undef, $sql_mode, $time_zone);

    my $name = $args{Quoter}->quote($database, $table);
    wrap_function('pt_online_schema_change::create_new_table',
        sub { return { db => $database, tbl => $table, name => $name } });
    wrap_function('pt_online_schema_change::create_triggers', sub { return });
    wrap_function('NibbleIterator::new', sub {
        my ($original, @arguments) = @_;
        # Statistics that are too low would make the whole table one chunk.
        return $original->(@arguments, one_nibble => 0,
            dml => "INSERT IGNORE INTO $name ($targets) SELECT", select => $sources);
    });
    wrap_chunks($dbh, $position);
    return bless {}, $class;
}

# A chunk that waited for a row would hold up the writes to its other rows, and could make an
# application's transaction the victim of a deadlock. So it is repeated with fewer rows instead,
# and only a single row is waited for.
sub wrap_chunks {
    my ($dbh, $position) = @_;
    my $size_limit = $MAX_CHUNK_SIZE;
    my $row_count = 0;
    my $nowait_statement;
    wrap_function('NibbleIterator::set_chunk_size', sub {
        my ($original, $iterator, $size) = @_;
        return $original->($iterator, min($size, $size_limit));
    });
    wrap_function('pt_online_schema_change::exec_nibble', sub {
        my ($original, %args) = @_;
        my $iterator = $args{NibbleIterator};
        my $lower = $iterator->boundaries()->{lower};
        my $size = $iterator->limit() + 1;
        $args{tbl}{row_cnt} = 0;
        if ($position ne '') {
            restart_at($iterator, [map { pack 'H*', $_ } split /,/, substr($position, 1), -1]);
            $position = '';
            return 0;
        }
        print "schemalog chunk $row_count k", join(',', map { unpack 'H*', $_ } @$lower), "\n";
        read_line();

        $nowait_statement //= $dbh->prepare(
            $iterator->{nibble_sql} =~ s/(.*) LOCK IN SHARE MODE/$1 FOR SHARE NOWAIT/sr);
        local $iterator->{nibble_sth} = $size > 1 ? $nowait_statement : $iterator->{nibble_sth};
        my $seconds = eval { $original->(%args) };
        if (defined $seconds) {
            $row_count = $size;
            $size_limit = min(2 * $size_limit, $MAX_CHUNK_SIZE);
        } elsif ($@ =~ /execute failed: (Statement aborted because lock|Lock wait timeout|Deadlock)/) {
            $row_count = 0;
            $size_limit = max(1, int($size / 4));
            restart_at($iterator, $lower);
        } else {
            exit_with_line(1, $@);
        }
        $iterator->set_chunk_size($args{tbl}{chunk_size});
        return $seconds // 0;
    });
}

sub restart_at {
    my ($iterator, $key) = @_;
    $iterator->set_boundary('next_lower', @$key ? $key : ['']);
    $iterator->{lower} = undef;
    $iterator->{no_more_boundaries} = 0;
}

sub after_copy_rows {
    exit_with_line(0, 'schemalog done');
}

1;
