"""Lets a router run queries on the shard of mysql_shard.py."""
import pymysql


def start_router(environment, other_shards=(), placement_rule='{tables: ["*"], shard: 0}'):
    """Starts the cluster, and returns an application's connection to its router.

    Each of other_shards is a result of environment.start_other_shard.
    """
    shards = [environment.servers, *other_shards]
    for primary, *replicas in shards:
        primary.execute("CREATE USER shop IDENTIFIED BY 'secret'", "GRANT ALL ON orders.* TO shop", "GRANT TRIGGER ON *.* TO schemalog")
        for replica in replicas:
            replica.wait_for_set(primary.get_executed_set())
    sources_path = environment.write_shards(*([server.port for server in servers] for servers in shards))
    with open(sources_path, "a") as output:
        output.write(f"placement:\n  - {placement_rule}\naccounts:\n  - {{name: shop, password_file: mysql.secret}}\n")
    environment.run_command("cluster", "up", "--routers", 1, "--base-port", environment.base_port + 10, "--mysql", sources_path)
    environment.wait_for_saved()
    port = int(environment.get_status()["routers"][0]["address"].rsplit(":", 1)[1])
    return pymysql.connect(host="127.0.0.1", port=port, user="shop", password="secret", database="orders", autocommit=True)
