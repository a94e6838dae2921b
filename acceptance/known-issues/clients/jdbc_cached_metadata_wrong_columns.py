#!/usr/bin/env python3
"""With cacheResultSetMetadata=true, Connector/J returns values under the wrong column names.

That option is in HikariCP's recommended MySQL settings, beside the two that docs/connecting.md calls safe
during rollouts; the manual does not mention it. The router assumes from the client's name that it reads the
names of every result, so it sends no 9001. MySQL behaves the same way. The client uses server-side statements,
which the router can protect. With --control the option is false.
"""
from cluster_fixture import Cluster, report_case, run_script
from jdbc_fixture import run_java

SOURCE = """
import java.sql.*;

public class Main {
  static String readParcel(Connection connection) {
    try (PreparedStatement select = connection.prepareStatement("SELECT * FROM parcel WHERE id = ?")) {
      select.setInt(1, 1);
      ResultSet row = select.executeQuery();
      row.next();
      return "sender=" + row.getString("sender") + " receiver=" + row.getString("receiver");
    } catch (SQLException error) {
      return "SQLSTATE " + error.getSQLState();
    }
  }

  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
      Statement statement = connection.createStatement();
      statement.execute("CREATE TABLE parcel (id INT PRIMARY KEY, sender VARCHAR(9), receiver VARCHAR(9))");
      statement.execute("INSERT INTO parcel VALUES (1, 'ann', 'bob')");
      System.out.println(readParcel(connection));
      statement.execute("ALTER TABLE parcel MODIFY sender VARCHAR(9) AFTER receiver");
      System.out.println(readParcel(connection));
    }
  }
}
"""


def check_column_names(arguments):
    options = f"useServerPrepStmts=true&cachePrepStmts=true&cacheResultSetMetadata={str(not arguments.control).lower()}"
    with Cluster(arguments, shard_count=1) as cluster:
        before, after = run_java(cluster, SOURCE, options)
        expected = "sender=ann receiver=bob"
        return all([report_case("before the reorder", expected, before),
                    report_case("after the reorder", expected + ", or SQLSTATE 40001", after, after in (expected, "SQLSTATE 40001"))])


run_script(check_column_names, __doc__)
