package io.schemalog.server;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import io.schemalog.server.memory.MemoryBudget;
import io.schemalog.server.primary.ServerContext;
import io.schemalog.server.storage.RowStore;
import io.schemalog.server.storage.StoreSnapshot;
import io.schemalog.server.storage.TableView;
import io.schemalog.server.stream.StreamSource;
import io.schemalog.tracker.Heartbeat;
import io.schemalog.tracker.PublisherHost;
import java.time.Instant;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The applied state as the schema publisher and the stream service see it. */
record PublishedState(ServerContext context, BooleanSupplier applyDelayed)
    implements PublisherHost, StreamSource {
  static ServerRole toServerRole(Role role) {
    return switch (role) {
      case RECOVERING -> ServerRole.RECOVERING;
      case REPLICA -> ServerRole.REPLICA;
      case PRIMARY -> ServerRole.PRIMARY;
    };
  }

  @Override
  public SchemaHistory getHistory() {
    return context.state().getHistory();
  }

  @Override
  public Heartbeat getHeartbeat() {
    ReplicatedLog log = context.log();
    return new Heartbeat(
        log.term(),
        toServerRole(log.role()),
        context.state().appliedIndex(),
        context.state().schemaIndex(),
        log.lagMillis());
  }

  @Override
  public void confirmLeadership(Consumer<Boolean> callback) {
    context.log().confirmLeadership(callback::accept);
  }

  @Override
  public LogPosition getAppliedPosition() {
    return context.state().appliedPosition();
  }

  @Override
  public LogPosition getPruneFloor() {
    return context.state().pruneFloor();
  }

  @Override
  public boolean hasApplyDelay() {
    return applyDelayed.getAsBoolean();
  }

  @Override
  public MemoryBudget getMemory() {
    return context.memory();
  }

  @Override
  public Instant getTime() {
    return Instant.now();
  }

  @Override
  public RowSnapshot takeRowSnapshot() {
    RowStore rows = context.state().rows();
    rows.getLargeWrites().finishAll();
    StoreSnapshot snapshot = rows.takeSnapshot();
    List<Map.Entry<String, TableView>> tables = rows.captureTables(snapshot);
    // Filled by the first scan, which is not on the event loop.
    Map<Long, TableView> tablesById = new HashMap<>();
    return new RowSnapshot() {
      @Override
      public Iterator<byte[]> scanRows(TableVersion version) {
        if (tablesById.isEmpty()) {
          tables.forEach(table ->
              tablesById.put(table.getValue().layout().version().tableId(), table.getValue()));
        }
        return requireNonNull(tablesById.get(version.tableId())).scanAllRows();
      }

      @Override
      public void close() {
        snapshot.close();
      }
    };
  }
}
