#!/usr/bin/env python3
"""One machine's part in running semi-synchronous MySQL shards on several machines. Needs mysqld on PATH and PyMySQL.

  machine.py create fleet --hosts db1,db2,db3 --shards 64    once; then copy the directory to every machine
  machine.py start fleet db1 /data/mysql                     on each; returns once its servers replicate
  machine.py sample /data/mysql START SECONDS results        beside a load, for 'time_shares.py report'
  machine.py fail-over fleet /data/mysql 7                   on the machine of that shard's primary
  machine.py stop /data/mysql

'create' writes fleet/mysql.yaml for 'cluster init' with the same --hosts, which puts each Schemalog
server beside a mysqld of its shard. docs/benchmarking.md has the whole procedure.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import functools
import json
import os
import re
import secrets
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import pymysql
import servers

LAUNCHER = Path(__file__).resolve().parents[2] / "bin/schemalog"
# Those of 'bench fleet', but the relay log survives a restart, so that sync_relay_log alone decides how writes are confirmed.
SERVER_OPTIONS = [
    *servers.SHARD_OPTIONS,
    "--innodb-flush-method=fsync",
    "--innodb-file-per-table=OFF",
    "--innodb-buffer-pool-size=512M",
    "--innodb-redo-log-capacity=100M",
    "--max-connections=6000",
    "--max-prepared-stmt-count=200000",
    "--table-definition-cache=8000",
    "--table-open-cache=32000",
    "--table-open-cache-instances=1",
    "--default-time-zone=+00:00",
    "--mysqlx=OFF",
    "--log-bin=binlog",
    "--relay-log=relay",
    "--plugin-load-add=semisync_source.so;semisync_replica.so",
    "--rpl-semi-sync-replica-enabled=ON",
    "--rpl-semi-sync-source-timeout=4000000000",
    "--replica-net-timeout=4",
]
RATE_VARIABLES = [
    "Questions",
    "Com_select",
    "Com_stmt_execute",
    "Com_stmt_prepare",
    "Com_show_create_table",
    "Com_show_replica_status",
    "Handler_commit",
    "Connections",
    "Opened_tables",
    "Rpl_semi_sync_source_yes_tx",
    "Rpl_semi_sync_source_no_tx",
    "Rpl_semi_sync_source_tx_wait_time",
    "Innodb_row_lock_time",
    "Innodb_data_fsyncs",
]
GAUGE_VARIABLES = ["Threads_connected", "Prepared_stmt_count"]
Address = collections.namedtuple("Address", "host port")


def create_template(fleet, table_count, port):
    """Archives the data of a server with the benchmark's empty tables, and accounts with a new password."""
    password = secrets.token_hex(16)
    with tempfile.TemporaryDirectory(prefix="schemalog-template") as directory:
        command = [LAUNCHER, "bench", "fleet", directory, "--shards=1", f"--tables={table_count}", f"--base-port={port}"]
        with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as process:
            is_ready = process.stdout.readline()
            process.terminate()
        if not is_ready:
            raise RuntimeError("bench fleet failed")
        template = Path(directory, "mysql-template")
        statements = [f"ALTER USER schemalog IDENTIFIED BY '{password}'", f"CREATE USER shop IDENTIFIED BY '{password}'"]
        servers.create_template(template, port, [*statements, "GRANT ALL ON orders.* TO shop"])
        shutil.copy(template / "data/ca.pem", fleet)
        (fleet / "mysql.secret").touch(0o600)
        (fleet / "mysql.secret").write_text(password)
        subprocess.run(["tar", "-czf", fleet / "data.tar.gz", "-C", template, "data"], check=True)


def create_fleet(arguments):
    fleet, hosts = arguments.fleet, arguments.hosts.split(",")
    fleet.mkdir(mode=0o700, exist_ok=True)
    if not (fleet / "data.tar.gz").exists():
        create_template(fleet, arguments.tables, arguments.base_port)
    lines = ["database: orders", "user: schemalog", "password_file: mysql.secret", "ca_file: ca.pem", "ssl_mode: VERIFY_CA"]
    lines += ['placement: [{tables: ["*"], column: id, function: modulo}]']
    lines += ["accounts: [{name: shop, password_file: mysql.secret}]", "shards:"]
    for shard in range(arguments.shards):
        members = [hosts[(shard + member * len(hosts) // 3) % len(hosts)] for member in range(3)]
        addresses = [f"{host}:{port}" for port, host in enumerate(members, arguments.base_port + 3 * shard)]
        lines.append(f"  - [{', '.join(addresses)}]")
    (fleet / "mysql.yaml").write_text("\n".join(lines) + "\n")


def read_shards(fleet):
    """Returns each shard's addresses. The first is its initial primary."""
    lists = re.findall(r"^  - \[(.*)]$", (fleet / "mysql.yaml").read_text(), re.MULTILINE)
    return [[Address(host, int(port)) for host, port in re.findall(r"([^ ,]+):(\d+)", text)] for text in lists]


def connect_locally(directory):
    return servers.try_connect(unix_socket=str(directory / "mysqld.sock"), user="root")


def connect_remotely(fleet, address):
    password = (fleet / "mysql.secret").read_text()
    tls = {"ca": str(fleet / "ca.pem"), "check_hostname": False}
    return pymysql.connect(host=address.host, port=address.port, user="schemalog", password=password, ssl=tls, autocommit=True)


def read_pid(directory):
    return int((directory / "mysqld.pid").read_text())


def query_status(connection):
    return dict(servers.query_rows(connection, "SHOW GLOBAL STATUS"))


def query_replica_status(connection):
    with connection.cursor(pymysql.cursors.DictCursor) as cursor:
        cursor.execute("SHOW REPLICA STATUS")
        return cursor.fetchone()


def replicate_from(connection, fleet, primary):
    source = f"SOURCE_HOST='{primary.host}', SOURCE_PORT={primary.port}, SOURCE_SSL=1, SOURCE_AUTO_POSITION=1"
    source += f", SOURCE_USER='schemalog', SOURCE_PASSWORD='{(fleet / 'mysql.secret').read_text()}'"
    source += ", SOURCE_CONNECT_RETRY=1, SOURCE_RETRY_COUNT=86400"
    statements = ["SET GLOBAL super_read_only = ON", "STOP REPLICA", f"CHANGE REPLICATION SOURCE TO {source}", "START REPLICA"]
    servers.execute_on_all([connection], statements)


def start_server(arguments, address, primary):
    directory = arguments.data.resolve() / str(address.port)
    directory.mkdir(parents=True)
    subprocess.run(["tar", "-xzf", arguments.fleet / "data.tar.gz", "-C", directory], check=True)
    command = ["mysqld", "--no-defaults", "--user=root", f"--datadir={directory}/data", f"--log-error={directory}/mysqld.log"]
    command += [f"--socket={directory}/mysqld.sock", f"--pid-file={directory}/mysqld.pid", "--daemonize"]
    command += [f"--bind-address={arguments.bind_address}", f"--port={address.port}", f"--server-id={address.port}"]
    command += [*SERVER_OPTIONS, *(f"--{option}" for option in arguments.mysqld_option)]
    subprocess.run(command, check=True, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    with servers.wait_until(f"{address} listens", lambda: connect_locally(directory)) as connection:
        if address == primary:
            connection.query("SET GLOBAL rpl_semi_sync_source_enabled = ON")
            servers.wait_until(f"{address} has 2 replicas", lambda: query_status(connection)["Rpl_semi_sync_source_clients"] == "2")
        else:
            replicate_from(connection, arguments.fleet, primary)
            servers.wait_until(f"{address} replicates", lambda: query_replica_status(connection)["Replica_IO_Running"] == "Yes")


def start_servers(arguments):
    pairs = [(address, shard[0]) for shard in read_shards(arguments.fleet) for address in shard if address.host == arguments.host]
    if not pairs:
        raise SystemExit(f"{arguments.fleet}/mysql.yaml has no server on {arguments.host}")
    with concurrent.futures.ThreadPoolExecutor(len(pairs)) as pool:
        list(pool.map(lambda pair: start_server(arguments, *pair), pairs))


def stop_servers(arguments):
    for directory in arguments.data.iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            os.kill(read_pid(directory), signal.SIGKILL)
    shutil.rmtree(arguments.data)


def read_counters(directory, connection):
    status = query_status(connection)
    ticks = Path(f"/proc/{read_pid(directory)}/stat").read_text().rpartition(")")[2].split()[11:13]
    counters = {f"per second: {name}": int(status[name]) for name in RATE_VARIABLES}
    return counters | {"cores": sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")}


def sample_server(arguments, directory):
    """Writes the server's rates and highest gauges in the format of time_shares.py, with a role of its own."""
    if not (connection := connect_locally(directory)):
        return
    time.sleep(max(0, arguments.start - time.time()))
    role = "mysqld replica" if servers.query_value(connection, "SELECT @@read_only") else "mysqld primary"
    before, started = read_counters(directory, connection), time.monotonic()
    rates = collections.Counter()
    while time.monotonic() - started < arguments.seconds:
        time.sleep(1)
        status = query_status(connection)
        rates |= {f"highest: {name}": int(status[name]) for name in GAUGE_VARIABLES}
    elapsed = time.monotonic() - started
    rates.update({name: (value - before[name]) / elapsed for name, value in read_counters(directory, connection).items()})
    file = arguments.output_directory / f"mysqld-{directory.name}.shares"
    file.write_text(json.dumps({"host": f"{socket.gethostname()}:{directory.name}", "role": role, "rates": rates}))


def sample_servers(arguments):
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    directories = list(arguments.data.iterdir())
    with concurrent.futures.ThreadPoolExecutor(len(directories)) as pool:
        list(pool.map(functools.partial(sample_server, arguments), directories))


def fail_over(arguments):
    """Kills the shard's initial primary, and takes the steps that docs/mysql.md requires of failover tooling."""
    primary, *addresses = read_shards(arguments.fleet)[arguments.shard]
    replicas = [connect_remotely(arguments.fleet, address) for address in addresses]
    directory = arguments.data / str(primary.port)
    os.kill(read_pid(directory), signal.SIGKILL)
    killed_at = time.time()
    (directory / "mysqld.pid").unlink()
    servers.execute_on_all(replicas, ["STOP REPLICA IO_THREAD"])
    for replica in replicas:
        servers.query_value(replica, f"SELECT WAIT_FOR_EXECUTED_GTID_SET('{query_replica_status(replica)['Retrieved_Gtid_Set']}')")
    first_set = servers.query_value(replicas[0], "SELECT @@gtid_executed")
    best = servers.query_value(replicas[1], f"SELECT GTID_SUBSET('{first_set}', @@gtid_executed)")
    promotion = ["STOP REPLICA", "RESET REPLICA ALL", "SET GLOBAL rpl_semi_sync_source_enabled = ON", "SET GLOBAL read_only = OFF"]
    servers.execute_on_all([replicas[best]], promotion)
    replicate_from(replicas[1 - best], arguments.fleet, addresses[best])
    print(f"killed {primary} at {killed_at:.3f}; promoted {addresses[best]} after {time.time() - killed_at:.3f} s")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)

    def add_command(name, function, **parameter_types):
        command = commands.add_parser(name)
        command.set_defaults(function=function)
        for parameter, parameter_type in parameter_types.items():
            command.add_argument(parameter, type=parameter_type)
        return command

    create = add_command("create", create_fleet, fleet=Path)
    create.add_argument("--hosts", required=True, help="three or more, separated by commas")
    create.add_argument("--shards", type=int, required=True)
    create.add_argument("--tables", type=int, default=5000, help="applies only to a new directory (default: 5000)")
    create.add_argument("--base-port", type=int, default=10_000, help="the first of 3 ports for each shard (default: 10000)")
    start = add_command("start", start_servers, fleet=Path, host=str, data=Path)
    start.add_argument("--bind-address", default="0.0.0.0")
    start.add_argument("--mysqld-option", action="append", default=[], metavar="NAME=VALUE")
    add_command("sample", sample_servers, data=Path, start=float, seconds=float, output_directory=Path)
    add_command("fail-over", fail_over, fleet=Path, data=Path, shard=int)
    add_command("stop", stop_servers, data=Path)
    return parser.parse_args()


if __name__ == "__main__":
    options = parse_arguments()
    options.function(options)
