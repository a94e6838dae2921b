package io.schemalog.binlog.copy;

import java.sql.SQLException;

/** Paces and stops an online copy. Called on the copy's thread. */
public interface CopyControl {
  /** Throws if the copy must stop. Called several times a second. */
  void checkRunning() throws SQLException, InterruptedException;

  /** Reports {@code progress}, and returns when the copy may do more work. */
  void waitToContinue(String progress) throws SQLException, InterruptedException;
}
