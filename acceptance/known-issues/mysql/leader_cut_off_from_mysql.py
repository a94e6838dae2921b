#!/usr/bin/env python3
"""A leader that cannot reach MySQL keeps its role, so history, views and streams wait although two servers could follow.

Each of three machines (loopback addresses, with a cluster directory each) reaches MySQL through proxies of its own. Those of
the leader's machine close. The router keeps connected=1 and the old definition. With --control those of a follower close.
"""
import shutil
import pymysql

import configparser

from mysql_shard import TcpProxy, execute, poll_value, run_check, wait_until

HOSTS = ("127.0.0.1", "127.0.0.2", "127.0.0.3")
VIEW_TIMEOUT = 60


def check_view(environment, is_control):
    environment.primary.execute("CREATE TABLE orders.invoice (id INT PRIMARY KEY)")
    environment.wait_for_replicas()
    environment.write_sources()
    environment.run_command("cluster", "init", "--hosts", ",".join(HOSTS), "--routers", 1,
                            "--base-port", environment.base_port + 10, "--mysql", environment.directory / "mysql.yaml")
    directories = {host: shutil.copytree(environment.cluster_directory, environment.directory / host) for host in HOSTS}
    proxies = {}
    try:
        for number, host in enumerate(HOSTS):
            proxies[host] = [TcpProxy(environment.base_port + 30 + 3 * number + index, server.port)
                             for index, server in enumerate(environment.servers)]
            environment.write_sources([proxy.port for proxy in proxies[host]])
            environment.cluster_directory = directories[host]
            environment.run_command("cluster", "up", "--host", host, "--mysql", environment.directory / "mysql.yaml")
        wait_until(lambda: environment.get_source().get("state") == "following", 60, "state following")
        # On several machines the role moves to server a, so the fault is aimed at that one.
        environment.run_command("replica", "promote", "shard0-a", check=False)

        def find_leader():
            return next((server for server in environment.get_status()["servers"] if server["role"] == "primary"), {})

        wait_until(lambda: find_leader().get("name") == "shard0-a" and environment.get_source().get("state") == "following", 90, "leader shard0-a")
        leader_host = find_leader()["address"].split(":")[0]
        for proxy in proxies[next(host for host in HOSTS if (host != leader_host) == is_control)]:
            proxy.set_open(False)
        environment.primary.execute("ALTER TABLE orders.invoice ADD note TEXT")
        environment.wait_for_replicas()

        options = configparser.ConfigParser(interpolation=None)
        options.read(environment.cluster_directory / "client.cnf")
        client = {key: value.strip("\"'") for key, value in options["client"].items()}
        with pymysql.connect(host=client["host"], port=int(client["port"]), user=client["user"], password=client["password"],
                             database="orders", autocommit=True) as router:
            def list_columns():
                return [row[0] for row in execute(router, "SHOW COLUMNS FROM invoice")]

            poll_value(lambda: "note" in list_columns(), VIEW_TIMEOUT)
            with router.cursor(pymysql.cursors.DictCursor) as cursor:
                cursor.execute("SHOW SHARD VERSIONS")
                connected = cursor.fetchone()["connected"]
            columns = list_columns()
        source = environment.get_source()
        print(f"expected: column note within {VIEW_TIMEOUT} s of its execution by all three MySQL servers")
        print(f"actual: columns {columns}, connected={connected}, leader {find_leader().get('name')}, state {source.get('state')} ({source.get('problem')})")
        return "note" in columns
    finally:
        for environment.cluster_directory in directories.values():
            environment.run_command("cluster", "down", check=False)


run_check(check_view)
