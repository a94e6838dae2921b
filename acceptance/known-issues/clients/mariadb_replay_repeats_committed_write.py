#!/usr/bin/env python3
"""MariaDB Connector/J's transactionReplay repeats an autocommit write if the connection breaks after a later error.

The driver takes any error for a sign of a transaction. MySQL 8.4 gives the same total. With --control no statement fails.
"""
from cluster_fixture import Cluster, execute, report_case, run_script
from jdbc_fixture import run_java

SOURCE = """
import java.net.*;
import java.sql.*;

public class Main {
  static volatile Socket latestClient;

  static void startDaemon(java.util.concurrent.Callable<?> task) {
    Thread thread = new Thread(new java.util.concurrent.FutureTask<>(task));
    thread.setDaemon(true);
    thread.start();
  }

  public static void main(String[] arguments) throws Exception {
    int routerPort = URI.create(arguments[0].substring("jdbc:".length())).getPort();
    ServerSocket proxy = new ServerSocket(0, 5, InetAddress.getByName("127.0.0.1"));
    startDaemon(() -> {
      while (true) {
        Socket client = latestClient = proxy.accept();
        Socket router = new Socket("127.0.0.1", routerPort);
        startDaemon(() -> client.getInputStream().transferTo(router.getOutputStream()));
        startDaemon(() -> router.getInputStream().transferTo(client.getOutputStream()));
      }
    });
    String url = arguments[0].replace(":" + routerPort, ":" + proxy.getLocalPort()).replace("://", ":sequential://");
    try (Connection connection = DriverManager.getConnection(url, arguments[1], arguments[2])) {
      Statement statement = connection.createStatement();
      statement.execute("UPDATE counter SET total = total + 1 WHERE id = 1");
      try {
        statement.execute("INSERT INTO counter VALUES (INSERTED_ID, 0)");
      } catch (SQLIntegrityConstraintViolationException duplicateKey) {
        System.out.println(duplicateKey.getMessage());
      }
      latestClient.close();
      try {
        statement.execute("SELECT 1");
      } catch (SQLException brokenConnection) {
        System.out.println(brokenConnection.getMessage());
      }
    }
  }
}
"""


def check_total(arguments):
    with Cluster(arguments, shard_count=1) as cluster:
        connection = cluster.connect()
        execute(connection, "CREATE TABLE counter (id INT PRIMARY KEY, total INT)")
        execute(connection, "INSERT INTO counter VALUES (1, 0)")
        run_java(cluster, SOURCE.replace("INSERTED_ID", "2" if arguments.control else "1"), "transactionReplay=true", "mariadb")
        return report_case("total after one increment", 1, execute(connection, "SELECT total FROM counter WHERE id = 1")[0][0])


run_script(check_total, __doc__)
