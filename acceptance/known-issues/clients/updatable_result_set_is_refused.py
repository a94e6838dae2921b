#!/usr/bin/env python3
"""Connector/J's ResultSet.updateRow gets error 9006, although it changes one row and leaves its key as it is.

With --control an UPDATE makes the same change.
"""
from cluster_fixture import Cluster, report_case, run_script
from jdbc_fixture import run_java

SOURCE = """
import java.sql.*;

public class Main {
  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
      Statement statement = connection.createStatement(ResultSet.TYPE_SCROLL_INSENSITIVE, ResultSet.CONCUR_UPDATABLE);
      statement.execute("CREATE TABLE parcel (id INT PRIMARY KEY, sender VARCHAR(9))");
      statement.execute("INSERT INTO parcel VALUES (1, 'ann')");
      ResultSet row = statement.executeQuery("SELECT id, sender FROM parcel WHERE id = 1");
      row.next();
      try {
        %s
        System.out.println("updated");
      } catch (SQLException error) {
        System.out.println("error " + error.getErrorCode() + ": " + error.getMessage());
      }
    }
  }
}
"""
UPDATE_ROW = 'row.updateString("sender", "bob"); row.updateRow();'
UPDATE_STATEMENT = """statement.execute("UPDATE parcel SET sender = 'bob' WHERE id = 1");"""


def check_update(arguments):
    with Cluster(arguments, shard_count=2) as cluster:
        return report_case("the update", "updated", run_java(cluster, SOURCE % (UPDATE_STATEMENT if arguments.control else UPDATE_ROW), "")[0])


run_script(check_update, __doc__)
