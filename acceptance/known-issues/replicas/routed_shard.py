"""Lets a router run queries on the shard of mysql_shard.py."""
import pymysql


def start_router(environment):
    """Starts the cluster, and returns an application's connection to its router."""
    environment.primary.execute("CREATE USER shop IDENTIFIED BY 'secret'", "GRANT ALL ON orders.* TO shop",
                                "GRANT TRIGGER ON *.* TO schemalog")
    environment.wait_for_replicas()
    sources_path = environment.write_shards([server.port for server in environment.servers])
    with open(sources_path, "a") as output:
        output.write('placement:\n  - {tables: ["*"], shard: 0}\naccounts:\n  - {name: shop, password_file: mysql.secret}\n')
    environment.run_command("cluster", "up", "--routers", 1, "--base-port", environment.base_port + 10, "--mysql", sources_path)
    environment.wait_for_saved()
    port = int(environment.get_status()["routers"][0]["address"].rsplit(":", 1)[1])
    return pymysql.connect(host="127.0.0.1", port=port, user="shop", password="secret", database="orders", autocommit=True)
