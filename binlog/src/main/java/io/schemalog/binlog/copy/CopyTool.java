package io.schemalog.binlog.copy;

import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.topology.MysqlLogin;
import io.schemalog.protocol.cluster.Address;
import java.sql.SQLException;
import java.util.List;

/**
 * A program that fills a {@link ShadowTable}. Creating that table, the verification, the cut-over
 * and the cleanup are not its job. Every method blocks.
 */
public interface CopyTool {
  /** The MySQL primary, which is the only server that the tool may contact. */
  record Server(Address address, String uuid, MysqlLogin login) {}

  /** Is called between two chunks of rows. */
  interface ChunkListener {
    /**
     * The next chunk starts when this returns.
     *
     * @param rowCount about how many rows were copied since the previous call
     * @param position from which a later {@link #copyRows} can continue
     */
    void acceptChunk(long rowCount, String position) throws SQLException, InterruptedException;
  }

  /** Returns what must be installed, set or granted first, each as an instruction. */
  List<String> listMissingRequirements(MysqlSession session, String database) throws SQLException;

  /** Makes each later write to the table reach {@code shadow}. The caller has locked the table. */
  void startCapture(ShadowTable shadow) throws SQLException;

  /** Returns whether {@code shadow} has got every write since {@link #startCapture}. */
  boolean isCapturing(ShadowTable shadow) throws SQLException;

  /** Returns once {@code shadow} has all writes so far. The caller has locked the table. */
  void finishCapture(ShadowTable shadow) throws SQLException;

  /**
   * Copies the rows that precede the capture. Leaves no process behind, also if the JVM is killed.
   *
   * @param position empty at first
   * @throws io.schemalog.catalog.SqlException if a repetition would fail too
   */
  void copyRows(
      ShadowTable shadow,
      Server server,
      String position,
      CopyControl control,
      ChunkListener listener)
      throws SQLException, InterruptedException;
}
