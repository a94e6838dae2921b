#!/usr/bin/env python3
"""CREATE TABLE ... SELECT with a table option is decoded in the session's character set, although MySQL logs it in UTF-8.

LoggedStatement.isGenerated expects START TRANSACTION at the end of the text, and MySQL puts table options after it. In a
latin1 session, a name or label outside ASCII then stops the shard. With --control the statement has no table option.
"""
from mysql_shard import run_check, wait_until


def check_statement(environment, is_control):
    environment.start_cluster()
    option = b"" if is_control else b"COMMENT 'copy'"
    environment.primary.execute("SET NAMES latin1", b"CREATE TABLE orders.copied (size ENUM('gro\xdf', 'klein')) %s SELECT 1 AS id" % option)
    wait_until(lambda: environment.is_saved() or environment.get_source().get("state") == "stopped", 30, "saved or stopped")
    source = environment.get_source()
    print(f"expected: following; actual: {source.get('state')} ({source.get('problem')})")
    return source.get("state") == "following"


run_check(check_statement)
