#!/usr/bin/env python3
"""With lower_case_table_names=1, `schema diff --file` reports drift against the mixed-case file that created the table.

With --control the file has the name in lower case.
"""
from support import Cluster, run_main


def check_diff(arguments):
    with Cluster(arguments.schemalog_path, arguments.base_port, 1, uses_mysql=True, mysql_options=["--lower-case-table-names=1"]) as cluster:
        definition = f"CREATE TABLE {'customer' if arguments.control else 'Customer'} (id INT PRIMARY KEY)"
        cluster.get_primary().execute(definition)
        cluster.wait_for_history()
        schema_path = cluster.scratch / "schema.sql"
        schema_path.write_text(f"{definition};\n")
        result = cluster.run("schema", "diff", "--file", schema_path, "--exit-code")
        print(f"exit status of schema diff: expected 0, actual {result.returncode}: {' '.join(result.text.split())}")
        return result.returncode == 0


run_main(check_diff)
