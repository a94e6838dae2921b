"""Shared by the benchmarks on MySQL: temporary servers and shards. Needs mysqld on PATH and PyMySQL."""

import contextlib
import shutil
import subprocess
import time

import pymysql

TIMEOUT_SECONDS = 600
SHARD_OPTIONS = [
    "--gtid-mode=ON",
    "--enforce-gtid-consistency=ON",
    "--binlog-row-metadata=FULL",
    "--character-set-server=utf8mb4",
    "--innodb-flush-method=nosync",
    "--innodb-doublewrite=OFF",
    "--innodb-use-native-aio=OFF",
    "--innodb-log-writer-threads=OFF",
    "--innodb-redo-log-capacity=32M",
    "--performance-schema=OFF",
]


def wait_until(description, condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.2)
    return result


def try_connect(**parameters):
    with contextlib.suppress(pymysql.OperationalError):
        return pymysql.connect(host="127.0.0.1", autocommit=True, **parameters)
    return None


def execute_on_all(connections, statements):
    for statement in statements:
        for connection in connections:
            connection.query(statement)


def query_rows(connection, sql):
    with connection.cursor() as cursor:
        cursor.execute(sql)
        return cursor.fetchall()


def query_value(connection, sql):
    return query_rows(connection, sql)[0][0]


@contextlib.contextmanager
def start_mysql(directory, port, options=()):
    """Yields the process and a connection to `orders`. Initializes `directory` unless it has data."""
    command = ["mysqld", "--no-defaults", "--user=root", f"--datadir={directory}/data"]
    command += [f"--log-error={directory}/mysqld.log"]
    if not (directory / "data").exists():
        directory.mkdir(exist_ok=True)
        subprocess.run([*command, "--initialize-insecure"], check=True)
    # A killed server leaves its process id there, and none starts if another process has reused it.
    (directory / "mysqld.sock.lock").unlink(missing_ok=True)
    command += ["--bind-address=127.0.0.1", f"--port={port}", f"--socket={directory}/mysqld.sock"]
    command += ["--mysqlx=0", "--sync-binlog=0", "--innodb-flush-log-at-trx-commit=0"]
    command += ["--innodb-file-per-table=0", *options]
    with subprocess.Popen(command) as server:
        try:
            connection = wait_until("MySQL listens", lambda: try_connect(port=port, user="root"))
            connection.query("CREATE DATABASE IF NOT EXISTS orders")
            connection.select_db("orders")
            yield server, connection
        finally:
            server.kill()


def create_template(directory, port, statements=()):
    """Leaves in `directory` the data of a server that has the account and has run `statements`."""
    account = ["CREATE USER schemalog IDENTIFIED BY 'benchmark'", "GRANT ALL ON *.* TO schemalog"]
    with start_mysql(directory, port, [*SHARD_OPTIONS, "--skip-log-bin"]) as (server, connection):
        execute_on_all([connection], [*account, *statements, "SHUTDOWN"])
        server.wait()
    # Each copy generates a server UUID of its own.
    (directory / "data" / "auto.cnf").unlink()


def set_durability(connections, value):
    statement = f"SET GLOBAL sync_binlog = {value}, GLOBAL innodb_flush_log_at_trx_commit = {value}"
    execute_on_all(connections, [statement])


def wait_for_replicas(primary, *replicas):
    executed = query_value(primary, "SELECT @@gtid_executed")
    for replica in replicas:
        query_value(replica, f"SELECT WAIT_FOR_EXECUTED_GTID_SET('{executed}')")


def start_shard(stack, template, first_port):
    """Returns the process ids and connections of a primary and two replicas, copied from `template`."""
    pids, connections = [], []
    for port in range(first_port, first_port + 3):
        directory = shutil.copytree(template / "data", template.parent / str(port) / "data").parent
        server, connection = stack.enter_context(start_mysql(directory, port, [*SHARD_OPTIONS, f"--server-id={port}"]))
        pids.append(server.pid)
        connections.append(connection)
    execute_on_all(connections, ["RESET BINARY LOGS AND GTIDS"])
    start_replication(connections, first_port)
    return pids, connections


def start_replication(connections, first_port):
    """Makes the servers of `connections` durable, and replicas of the first, which has `first_port`."""
    source = f"SOURCE_HOST='127.0.0.1', SOURCE_PORT={first_port}, SOURCE_USER='root', SOURCE_AUTO_POSITION=1"
    replication = [f"CHANGE REPLICATION SOURCE TO {source}", "START REPLICA", "SET GLOBAL super_read_only = ON"]
    execute_on_all(connections[1:], replication)
    set_durability(connections, 1)


def write_mysql_file(directory, first_ports):
    """Returns the file for `cluster up --mysql`."""
    (directory / "mysql.secret").write_text("benchmark")
    lines = ["database: orders", "user: schemalog", "password_file: mysql.secret", "shards:"]
    lines += [f"  - [{', '.join(f'127.0.0.1:{port + index}' for index in range(3))}]" for port in first_ports]
    file = directory / "mysql.yaml"
    file.write_text("\n".join(lines) + "\n")
    return file
