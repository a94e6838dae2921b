#!/usr/bin/env python3
"""After setQueryTimeout, Connector/J throws 9005 for a write that committed.

A lock holds the UPDATE for 2.5 s, and the timeout is 1 s. With --control the timeout is 8 s.
"""
from cluster_fixture import Cluster, report_case, run_script
from jdbc_fixture import run_java

SOURCE = """
import java.sql.*;

public class Main {
  public static void main(String[] arguments) throws Exception {
    try (Connection holder = DriverManager.getConnection(arguments[0], arguments[1], arguments[2]);
        Connection writer = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
      Statement lock = holder.createStatement();
      lock.execute("CREATE TABLE counter (id INT PRIMARY KEY, total INT)");
      lock.execute("INSERT INTO counter VALUES (1, 0)");
      lock.execute("BEGIN");
      lock.execute("SELECT total FROM counter WHERE id = 1 FOR UPDATE");
      Thread releaser = Thread.ofPlatform().start(() -> {
        try {
          Thread.sleep(2500);
          lock.execute("COMMIT");
        } catch (Exception error) {
          throw new IllegalStateException(error);
        }
      });
      Statement update = writer.createStatement();
      update.setQueryTimeout(TIMEOUT_SECONDS);
      try {
        update.executeUpdate("UPDATE counter SET total = total + 1 WHERE id = 1");
        System.out.println("success");
      } catch (SQLException error) {
        System.out.println("error " + error.getErrorCode());
      }
      releaser.join();
      ResultSet row = lock.executeQuery("SELECT total FROM counter WHERE id = 1");
      row.next();
      System.out.println(row.getInt(1));
    }
  }
}
"""


def check_outcome(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        outcome, total = run_java(cluster, SOURCE.replace("TIMEOUT_SECONDS", "8" if arguments.control else "1"), "")
        return report_case("UPDATE", "success with total 1, or an error with total 0", f"{outcome} with total {total}",
                           (outcome == "success") == (total == "1"))


run_script(check_outcome, __doc__)
