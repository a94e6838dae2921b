"""Starts one MySQL shard (three mysqld 8.4 from PATH) and a Schemalog cluster that follows it. Needs PyMySQL."""
import contextlib
import datetime
import json
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import pymysql

MYSQLD_OPTIONS = ["--bind-address=127.0.0.1", "--mysqlx=0", "--gtid-mode=ON", "--enforce-gtid-consistency",
                  "--binlog-row-metadata=FULL", "--default-time-zone=+00:00", "--innodb-buffer-pool-size=128M",
                  "--innodb-redo-log-capacity=16M"]
INITIAL_SQL = """SET sql_log_bin = 0;
CREATE USER admin IDENTIFIED BY 'secret';
GRANT ALL ON *.* TO admin WITH GRANT OPTION;
CREATE USER schemalog IDENTIFIED BY 'secret';
GRANT REPLICATION SLAVE, REPLICATION CLIENT, BACKUP_ADMIN, XA_RECOVER_ADMIN ON *.* TO schemalog;
GRANT SELECT, LOCK TABLES ON orders.* TO schemalog;
"""


class SetupError(Exception):
    pass


def poll_value(get_value, timeout):
    """Returns the first true result of get_value, or None after timeout seconds."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.1)
    return value


def wait_until(get_value, timeout, description):
    if not (value := poll_value(get_value, timeout)):
        raise SetupError(f"timeout after {timeout} s: {description}")
    return value


def execute(connection, *statements):
    """Returns the rows of the last statement."""
    with connection.cursor() as cursor:
        for statement in statements:
            cursor.execute(statement)
        return list(cursor.fetchall())


class MysqlServer:
    def __init__(self, directory, port, options=()):
        self.port, self.options, self.process = port, list(options), None
        self.data_directory = directory / f"mysql-{port}"
        self.command = ["mysqld", "--no-defaults", "--user=root", f"--datadir={self.data_directory}",
                        f"--log-error={self.data_directory}.log"]

    def initialize(self):
        initial_file = self.data_directory.with_suffix(".sql")
        initial_file.write_text(INITIAL_SQL)
        return subprocess.Popen([*self.command, "--initialize-insecure", "--innodb-redo-log-capacity=16M",
                                 f"--init-file={initial_file}"])

    def start(self, *options, wait=True):
        self.process = subprocess.Popen([*self.command, *MYSQLD_OPTIONS, *self.options, *options, f"--port={self.port}",
                                         f"--server-id={self.port}", f"--socket={self.data_directory}.sock"])
        if wait:
            self.wait_for_start()

    def wait_for_start(self):
        wait_until(self.try_connect, 90, f"mysqld on port {self.port}").close()

    def stop(self, signal_number=signal.SIGKILL):
        if self.process:
            self.process.send_signal(signal_number)
            self.process.wait()
            self.process = None

    def connect(self, database=None, **options):
        return pymysql.connect(host="127.0.0.1", port=self.port, user="admin", password="secret", database=database,
                               autocommit=True, charset="utf8mb4", max_allowed_packet=1 << 30, **options)

    def try_connect(self):
        with contextlib.suppress(pymysql.OperationalError):
            return self.connect()

    def execute(self, *statements):
        with self.connect() as connection:
            return execute(connection, *statements)

    def get_executed_set(self):
        return self.execute("SELECT @@GLOBAL.gtid_executed")[0][0].replace("\n", "")

    def purge_binary_log(self):
        wait_until(lambda: self.execute("FLUSH LOCAL BINARY LOGS", "PURGE BINARY LOGS BEFORE NOW() + INTERVAL 1 DAY",
                                        "SELECT GTID_SUBSET(@@GLOBAL.gtid_executed, @@GLOBAL.gtid_purged)")[0][0], 60, "all is purged")

    def replicate_from(self, source):
        self.execute("STOP REPLICA", "SET GLOBAL super_read_only = ON",
                     f"CHANGE REPLICATION SOURCE TO SOURCE_HOST='127.0.0.1', SOURCE_PORT={source.port}, SOURCE_USER='admin',"
                     " SOURCE_PASSWORD='secret', SOURCE_AUTO_POSITION=1, GET_SOURCE_PUBLIC_KEY=1, SOURCE_CONNECT_RETRY=1,"
                     " SOURCE_RETRY_COUNT=86400", "START REPLICA")

    def wait_for_set(self, gtid_set, timeout=60):
        if self.execute(f"SELECT WAIT_FOR_EXECUTED_GTID_SET('{gtid_set}', {timeout})")[0][0]:
            raise SetupError(f"port {self.port} has not executed {gtid_set} after {timeout} s")


class TcpProxy:
    """Forwards port to target_port on loopback. While it is not open, it closes every connection."""

    def __init__(self, port, target_port):
        self.port, self.target_port, self.is_open, self.sockets = port, target_port, True, []
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def set_open(self, is_open):
        self.is_open = is_open
        while not is_open and self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            server = socket.socket()
            if not self.is_open or server.connect_ex(("127.0.0.1", self.target_port)):
                client.close()
                server.close()
                continue
            self.sockets += [client, server]
            for pair in ((client, server), (server, client)):
                threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()

    @staticmethod
    def copy_bytes(source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


class Environment:
    """Uses the ports from base_port to base_port + 59."""

    def __init__(self, schemalog_path, base_port, mysqld_options=()):
        path = Path(schemalog_path).resolve()
        self.launcher = path / "bin/schemalog" if path.is_dir() else path
        self.base_port = base_port
        self.directory = Path(tempfile.mkdtemp(prefix="schemalog-"))
        self.cluster_directory = self.directory / "cluster"
        self.servers = [MysqlServer(self.directory, base_port + index, mysqld_options) for index in range(3)]
        self.primary = self.servers[0]
        self.other_servers = []
        self.processes = []

    @property
    def replicas(self):
        return [server for server in self.servers if server is not self.primary]

    def start_mysql(self):
        if not shutil.which("mysqld"):
            raise SetupError("mysqld is not on PATH")
        if self.primary.initialize().wait():
            raise SetupError("mysqld --initialize-insecure failed")
        (self.primary.data_directory / "auto.cnf").unlink()
        shutil.copytree(self.primary.data_directory, self.directory / "empty-mysql")
        for replica in self.replicas:
            shutil.copytree(self.primary.data_directory, replica.data_directory)
        for server in self.servers:
            server.start(wait=False)
        for server in self.servers:
            server.wait_for_start()
        for replica in self.replicas:
            replica.replicate_from(self.primary)
        self.primary.execute("CREATE DATABASE orders")

    def start_other_shard(self, port):
        """Returns the primary and the two replicas of another shard, on port and the next two ports."""
        servers = [MysqlServer(self.directory, port + index, self.primary.options) for index in range(3)]
        self.other_servers += servers
        for server in servers:
            shutil.copytree(self.directory / "empty-mysql", server.data_directory)
            server.start(wait=False)
        for server in servers:
            server.wait_for_start()
        for replica in servers[1:]:
            replica.replicate_from(servers[0])
        servers[0].execute("CREATE DATABASE orders")
        return servers

    def write_shards(self, *shards):
        """Writes mysql.yaml with one list of ports for each shard, and returns its path."""
        self.write_sources(shards[0])
        with open(self.directory / "mysql.yaml", "a") as output:
            for ports in shards[1:]:
                output.write(f"  - [{', '.join(f'127.0.0.1:{port}' for port in ports)}]\n")
        return self.directory / "mysql.yaml"

    def write_sources(self, ports=None):
        (self.directory / "mysql.secret").write_text("secret\n")
        addresses = ", ".join(f"127.0.0.1:{port}" for port in ports or [server.port for server in self.servers])
        (self.directory / "mysql.yaml").write_text(
            f"database: orders\nuser: schemalog\npassword_file: mysql.secret\nshards:\n  - [{addresses}]\n")

    def start_cluster(self, *options, ports=None):
        self.wait_for_replicas()
        self.write_sources(ports)
        self.run_command("cluster", "up", "--routers", 1, "--base-port", self.base_port + 10, "--mysql", self.directory / "mysql.yaml", *options)
        wait_until(lambda: self.get_source().get("state") == "following", 60, "state following")

    def run_command(self, *arguments, check=True, timeout=120):
        result = subprocess.run([self.launcher, *map(str, arguments), "--cluster", self.cluster_directory],
                                capture_output=True, text=True, timeout=timeout)
        if check and result.returncode:
            raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr[-1000:]}")
        return result

    def get_status(self):
        return json.loads(self.run_command("status", "--json", check=False).stdout or "{}")

    def get_source(self, shard=0):
        return (self.get_status().get("mysql") or [{}] * (shard + 1))[shard]

    def hand_over_leadership(self):
        """Makes another Schemalog server the leader of shard 0, as for maintenance."""
        self.run_command("replica", "promote", next(server["name"] for server in self.get_status()["servers"] if server["role"] == "replica"))

    def show_table(self, table):
        return self.run_command("schema", "show", "--table", table, "--shard", 0, check=False).stdout

    def get_node_pid(self, name):
        return int((self.cluster_directory / "run" / f"{name}.pid").read_text().split()[0])

    def wait_for_replicas(self):
        executed = self.primary.get_executed_set()
        for replica in self.replicas:
            replica.wait_for_set(executed)

    def is_saved(self):
        saved = self.get_source().get("saved_gtids")
        return bool(saved) and self.primary.execute(f"SELECT GTID_SUBSET(@@GLOBAL.gtid_executed, '{saved}')")[0][0] == 1

    def wait_for_saved(self, timeout=60):
        wait_until(self.is_saved, timeout, "saved_gtids covers the primary's gtid_executed")

    def promote(self, server):
        """Steps 1 to 3 of docs/mysql.md, for replicas that have applied their relay logs."""
        others = [replica for replica in self.replicas if replica is not server]
        for replica in self.replicas:
            replica.execute("STOP REPLICA IO_THREAD")
        server.execute("STOP REPLICA", "RESET REPLICA ALL", "SET GLOBAL read_only = OFF")
        for other in others:
            other.replicate_from(server)
        self.primary = server

    def start_stream(self, *options):
        """Returns the process, which has the attributes output_path and error_path."""
        output_path = self.directory / f"stream-{len(self.processes)}.jsonl"
        with open(output_path, "w") as output, open(output_path.with_suffix(".err"), "w") as error:
            process = subprocess.Popen([self.launcher, "stream", "--cluster", self.cluster_directory, *map(str, options)],
                                       stdout=output, stderr=error)
        process.output_path, process.error_path = output_path, output_path.with_suffix(".err")
        self.processes.append(process)
        return process

    def read_stream(self, *options, timeout=60):
        """Returns the exit status (None after timeout seconds), the events and standard error of stream --until now."""
        process = self.start_stream("--until", "now", *options)
        try:
            status = process.wait(timeout)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
            status = None
        return status, read_events(process), process.error_path.read_text()

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
        if self.cluster_directory.exists():
            self.run_command("cluster", "down", check=False)
        for server in self.servers + self.other_servers:
            server.stop()
        shutil.rmtree(self.directory, ignore_errors=True)


def format_current_time():
    return datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")


def read_events(process):
    with open(process.output_path) as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]


def run_check(check, mysqld_options=()):
    """Exits with 0 if check(environment, is_control) returns true, 1 if it returns false, and 2 on a set-up error."""
    arguments = [argument for argument in sys.argv[1:] if argument != "--control"]
    if len(arguments) != 2:
        print(f"usage: {sys.argv[0]} SCHEMALOG_PATH BASE_PORT [--control]")
        sys.exit(2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    environment = Environment(arguments[0], int(arguments[1]), mysqld_options)
    try:
        environment.start_mysql()
        status = 0 if check(environment, "--control" in sys.argv) else 1
    except Exception:
        traceback.print_exc()
        status = 2
    finally:
        environment.close()
    print({0: "PASS", 1: "FAIL", 2: "SET-UP ERROR"}[status])
    sys.exit(status)
