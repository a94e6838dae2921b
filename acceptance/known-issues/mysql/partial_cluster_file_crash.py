#!/usr/bin/env python3
"""Running servers end if cluster.yaml lacks its mysql section for a moment, as during an interrupted copy.

MysqlShard reloads the file on every poll, and requires the section. The file is cut before that section for 3 s, and then
restored. With --control it is invalid YAML for those 3 s, which the servers ignore.
"""
import time

from mysql_shard import poll_value, run_check


def check_servers(environment, is_control):
    environment.start_cluster()
    path = environment.cluster_directory / "cluster.yaml"
    text = path.read_text()
    path.write_text(text + "\n[" if is_control else text[:text.index("# Written by the option --mysql")])
    time.sleep(3)
    path.write_text(text)
    environment.primary.execute("CREATE TABLE orders.invoice (id INT PRIMARY KEY)")
    is_saved = bool(poll_value(environment.is_saved, 20))
    roles = {server["name"]: server["role"] for server in environment.get_status().get("servers", [])}
    print("expected: all servers run, and the next statement is saved")
    print(f"actual: roles {roles}, saved {is_saved}")
    for log_path in sorted((environment.cluster_directory / "logs").glob("shard*.log")):
        print(*[line[:200] for line in log_path.read_text().splitlines() if "ERROR" in line or "Exception" in line][:2], sep="\n")
    return is_saved and "down" not in roles.values()


run_check(check_servers)
