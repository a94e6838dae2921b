package io.schemalog.agent.backend;

import io.schemalog.agent.leader.AgentContext;
import io.schemalog.agent.leader.LeaderTerm;
import io.schemalog.agent.log.LogRecord;
import io.schemalog.agent.state.CheckpointReader;
import io.schemalog.agent.state.CheckpointWriter;
import io.schemalog.agent.state.EndCheck;
import io.schemalog.agent.state.TimeCoverage;
import io.schemalog.agent.stream.StreamSource;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.placement.Placement;
import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.datagram.DatagramEndpoint;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.Connector;
import io.schemalog.protocol.transport.ServiceRegistry;
import io.schemalog.replication.LogEntry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The database whose changes one member logs. The member keeps the log, the schema history and the
 * streams. The backend proposes transactions and schema changes while its member leads, and sees
 * every committed entry once, in order. Called on the event loop, unless a method says otherwise.
 */
public interface ShardBackend {
  /** Creates the backend of a member that starts. Not called on the event loop. */
  interface Factory {
    ShardBackend createBackend(AgentContext context, Environment environment);
  }

  /**
   * What the process provides.
   *
   * @param worker a thread for the backend's own use, which runs one task at a time
   * @param usedHeapBytes by whose growth maintenance limits its allocation
   */
  record Environment(
      NodeName name,
      ClusterDirectory directory,
      Connector connector,
      Executor worker,
      LongSupplier usedHeapBytes) {}

  /** Decodes the committed {@code entry}, or returns null and later calls {@code resumeApply}. */
  default @Nullable LogRecord tryDecodeEntry(LogEntry entry) {
    return LogRecord.decode(entry.payload());
  }

  /**
   * Returns whether the committed {@code entry} can be applied now. After returning false, the
   * backend calls the log's {@code resumeApply}, and is asked again.
   */
  boolean prepareEntry(LogEntry entry, LogRecord record);

  /** Applies {@code entry}, which the shard's state already reflects and no reader has seen. */
  void applyEntry(LogEntry entry, LogRecord record);

  /**
   * Starts a term in which this member leads, or ends it if {@code term} is null. At its start, all
   * entries of earlier terms are applied.
   */
  void setLeaderTerm(@Nullable LeaderTerm term);

  /**
   * Runs the changes of {@code request}. Called only during a term. {@code onFinished} gets their
   * outcomes, or null if the term ends first.
   */
  void executeChanges(
      ControlRequest.ApplySchemaChanges request,
      Consumer<@Nullable List<ChangeOutcome>> onFinished);

  /** Returns whether {@link #executeChanges} may still log the change in this term. */
  boolean isChangePending(String changeId);

  /**
   * Returns an error if an external database may have made the change, although the log lacks it.
   */
  default @Nullable SqlException findUnknownOutcome(String changeId) {
    return null;
  }

  /** Returns why an external database may still save a change of a fenced rollout, or null. */
  default @Nullable String findPendingReason(String rolloutId) {
    return null;
  }

  /** See {@link StreamSource#openRowSnapshot}. */
  void openRowSnapshot(
      TableFilter filter, Consumer<StreamSource.RowSnapshot> onOpened, Consumer<String> onFailed);

  /** Returns null unless the log follows an external database. */
  default @Nullable TimeCoverage findTimeCoverage() {
    return null;
  }

  /** Called on the leader, for a reader that stops at the present end. */
  default EndCheck createEndCheck() {
    return EndCheck.COMPLETE;
  }

  /** Returns the user's placement of rows, unless the backend places them itself. */
  default @Nullable Placement findPlacement() {
    return null;
  }

  /** Returns whether a table can have a foreign key. */
  default boolean hasForeignKeys() {
    return false;
  }

  /** Captures the backend's part of a checkpoint at the applied position, to be written later. */
  CheckpointWriter.Content captureCheckpoint();

  /**
   * Reads a checkpoint's metadata and then all its blocks, on any thread. Returns the action that
   * installs them on the loop, which runs after the shard's state is replaced.
   */
  Runnable readCheckpoint(CheckpointReader reader) throws IOException;

  /** Adds the backend's own services and metrics. Called once, not on the loop. */
  void registerServices(
      ServiceRegistry services, DatagramEndpoint datagrams, MetricRegistry metrics);

  /**
   * Returns whether there is room for a system record of {@code length} bytes. If not, the backend
   * calls either {@code retry} or {@code onRefused}.
   */
  default boolean admitSystemRecord(int length, Runnable retry, Consumer<SqlException> onRefused) {
    return true;
  }

  /**
   * Lets work in progress finish before leadership is transferred. {@code onDrained} gets the
   * action that resumes work after the transfer has ended.
   */
  default void drainRequests(Consumer<Runnable> onDrained) {
    onDrained.accept(() -> {});
  }

  /** Answers a request about an external database. Called only during a term. */
  default ControlResponse handleSourceRequest(ControlRequest.SourceRequest request) {
    return new ControlResponse.Failed(
        new SqlException(SqlError.NOT_SUPPORTED, "The cluster does not follow MySQL"));
  }

  /** Asks an external database for its own definitions. Called only during a term. */
  default void queryTexts(ControlRequest.TextRequest request, Consumer<ControlResponse> responder) {
    responder.accept(new ControlResponse.TableTexts(Map.of()));
  }

  /** Compares tables with an external database. Called only during a term. */
  default void inspectTables(
      ControlRequest.InspectTables request, Consumer<ControlResponse> responder) {
    responder.accept(
        new ControlResponse.Inspection(
            Map.of(), /* isHistoryCurrent= */ true, List.of(), Map.of()));
  }

  /** Asks an external database. Called only during a term. */
  default void queryServer(ControlRequest.ServerQuery query, Consumer<ControlResponse> responder) {
    responder.accept(
        new ControlResponse.Failed(
            new SqlException(SqlError.NOT_SUPPORTED, "The cluster does not follow MySQL")));
  }

  /** Returns why the log cannot follow an external database, or null if it can. */
  default @Nullable String findStopReason() {
    return null;
  }

  /** Lets statements that need no leader finish before the member stops. */
  default void drainStatements(Runnable onDrained) {
    onDrained.run();
  }

  /** Ends the backend's own threads, without waiting for them. */
  default void close() {}

  /** Returns false while this member may not reach an external database that the leader does. */
  default boolean mayLead() {
    return true;
  }

  /** Returns the heap that rows and indexes occupy. */
  default long getStoredBytes() {
    return 0;
  }
}
