package io.schemalog.workload.mysql;

import io.schemalog.launcher.LaunchException;
import java.io.IOException;
import java.sql.SQLException;

/** An operation on temporary MySQL servers, for callers that cannot throw checked exceptions. */
public interface MysqlAction {
  void execute() throws IOException, InterruptedException, SQLException;

  /** Runs {@code action}, and throws {@link LaunchException} if it fails. */
  static void run(MysqlAction action) {
    try {
      action.execute();
    } catch (IOException | InterruptedException | SQLException exception) {
      throw new LaunchException(
          "an operation on MySQL failed: " + exception.getMessage(), exception);
    }
  }
}
