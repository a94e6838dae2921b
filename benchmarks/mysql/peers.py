"""Installs and starts the programs that routed_queries.py compares with routers, all on loopback."""

import json
import os
import shutil
import socket
import subprocess
import time
from pathlib import Path

HOME = Path(__file__).resolve().parents[2]
TOOLS = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "schemalog-benchmarks"
HAPROXY_PACKAGES = ["haproxy", "liblua5.3-0", "libopentracing-c-wrapper0", "libopentracing1"]
START_TIMEOUT_SECONDS = 900


def run_command(*command, **options):
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True, check=False, **options)
    if result.returncode != 0:
        raise RuntimeError(f"{command} failed: {result.stdout[-2000:]}{result.stderr[-2000:]}")
    return result.stdout


def start_process(stack, command, **options):
    """Returns a process that ends with `stack`."""
    process = subprocess.Popen([str(word) for word in command], errors="replace", **options)
    stack.callback(process.wait)
    stack.callback(process.terminate)
    return process


def start_listener(stack, command, port, log_file, **options):
    """Returns the process id once `port` accepts connections."""
    with open(log_file, "w") as log:
        process = start_process(stack, command, stdout=log, stderr=log, **options)
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while process.poll() is None and time.monotonic() < deadline:
        with socket.socket() as probe:
            if probe.connect_ex(("127.0.0.1", port)) == 0:
                return process.pid
        time.sleep(0.2)
    raise RuntimeError(f"{command[0]} does not listen on port {port}: {log_file.read_text()[-3000:]}")


def install_mysql():
    """Puts conda-forge's MySQL 8.4 on PATH, unless a server and a client are there."""
    if shutil.which("mysqld") and shutil.which("mysql"):
        return
    prefix = TOOLS / "mysql"
    if not (prefix / "bin/mysqld").exists():
        packages = ["mysql-server=8.4", "mysql-client=8.4"]
        run_command("micromamba", "create", "-y", "-q", "-p", prefix, "-c", "conda-forge", *packages)
    os.environ["PATH"] += os.pathsep + str(prefix / "bin")


def install_haproxy():
    """Unpacks Debian's packages, since installing them would also start a service."""
    root = TOOLS / "haproxy"
    if not (root / "usr/sbin/haproxy").exists():
        root.mkdir(parents=True, exist_ok=True)
        if os.geteuid() == 0:
            run_command("apt-get", "update", "-qq")
        run_command("apt-get", "download", "-qq", *HAPROXY_PACKAGES, cwd=root)
        for package in root.glob("*.deb"):
            run_command("dpkg", "-x", package, root)
    return root


def install_shardingsphere():
    directory = TOOLS / "shardingsphere"
    pom = HOME / "benchmarks/shardingsphere/pom.xml"
    run_command(HOME / "mvnw", "-q", "-f", pom, "dependency:copy-dependencies", f"-DoutputDirectory={directory}")
    return directory


def start_haproxy(stack, directory, ports, port_offset, thread_count):
    """Returns the id of a process that relays TCP from each of `ports` plus `port_offset` to that port."""
    root = install_haproxy()
    lines = ["global", f"  nbthread {thread_count}", "  maxconn 8000", "defaults", "  mode tcp"]
    lines += ["  timeout connect 5s", "  timeout client 1h", "  timeout server 1h"]
    for port in ports:
        lines += [f"listen to{port}", f"  bind 127.0.0.1:{port + port_offset}", f"  server next 127.0.0.1:{port}"]
    file = directory / f"haproxy-{ports[0]}.cfg"
    file.write_text("\n".join(lines) + "\n")
    environment = os.environ | {"LD_LIBRARY_PATH": os.pathsep.join(map(str, root.glob("usr/lib/*-linux-gnu")))}
    command = [root / "usr/sbin/haproxy", "-db", "-f", file]
    return start_listener(stack, command, ports[-1] + port_offset, file.with_suffix(".log"), env=environment)


def start_shardingsphere(stack, directory, port, ports_by_database, tables, user, password):
    """Returns the id of a proxy whose databases each shard `tables` by id over their ports."""
    directory.mkdir()
    shutil.copy(HOME / "benchmarks/shardingsphere/logback.xml", directory)
    # JSON is valid YAML.
    authority = {"users": [{"user": f"{user}@%", "password": password}], "privilege": {"type": "ALL_PERMITTED"}}
    (directory / "global.yaml").write_text(json.dumps({"authority": authority}))
    for database, ports in ports_by_database.items():
        sources = {
            f"ds_{shard}": {
                "url": f"jdbc:mysql://127.0.0.1:{server_port}/orders?useSSL=false&allowPublicKeyRetrieval=true",
                "username": user,
                "password": password,
                "maxPoolSize": 50,
            }
            for shard, server_port in enumerate(ports)
        }
        sharding = {
            "tables": {table: {"actualDataNodes": f"ds_${{0..{len(ports) - 1}}}.{table}"} for table in tables},
            "defaultDatabaseStrategy": {"standard": {"shardingColumn": "id", "shardingAlgorithmName": "by_id"}},
            "shardingAlgorithms": {
                "by_id": {"type": "INLINE", "props": {"algorithm-expression": f"ds_${{id % {len(ports)}}}"}}
            },
        }
        (directory / f"database-{database}.yaml").write_text(
            f"databaseName: {database}\ndataSources: {json.dumps(sources)}\nrules:\n- !SHARDING {json.dumps(sharding)}\n"
        )
    java = Path(run_command(HOME / "bin/find-jdk").strip()) / "bin/java"
    command = [java, "-Xms4g", "-Xmx4g", "-cp", f"{directory}:{install_shardingsphere()}/*"]
    command += ["org.apache.shardingsphere.proxy.Bootstrap", port, directory, "127.0.0.1"]
    return start_listener(stack, command, port, directory / "proxy.log", cwd=directory)
