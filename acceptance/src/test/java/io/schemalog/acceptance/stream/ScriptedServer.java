package io.schemalog.acceptance.stream;

import io.schemalog.agent.memory.MemoryBudget;
import io.schemalog.agent.memory.MemoryLimits;
import io.schemalog.agent.stream.NameClaims;
import io.schemalog.agent.stream.StreamService;
import io.schemalog.agent.stream.StreamSource;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteReader;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.stream.ReaderClaim;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.replication.LogCursor;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.LogReadException;
import io.schemalog.replication.LogReader;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * The real {@link StreamService} over a {@link ScriptedShard}, of which it has applied a prefix.
 */
final class ScriptedServer implements StreamSource, LogReader {
  private static final NameClaims NO_CLAIMS =
      new NameClaims() {
        @Override
        public void storeClaim(ReaderClaim claim, Consumer<StreamMessage.Response> responder) {
          responder.accept(new StreamMessage.Claimed(0));
        }

        @Override
        public boolean isSuperseded(ReaderClaim claim, long claimIndex) {
          return false;
        }

        @Override
        public boolean mayHaveChangedAt(long index) {
          return false;
        }
      };

  final NodeName name;
  final StreamService service;
  final MemoryBudget memory = new MemoryBudget(MemoryLimits.forHeap(8 << 20));
  Role role;
  int leader;
  long lagMillis;
  int openSnapshotCount;
  boolean abortsOpenSnapshots;
  boolean damaged;
  boolean diskHangs;
  InstantSource clock = InstantSource.system();

  private final ScriptedShard shard;
  private long appliedIndex;
  private long floorIndex;

  ScriptedServer(NodeName name, ScriptedShard shard, SimulatedLoop loop) {
    this.name = name;
    this.shard = shard;
    this.role = name.member() == 0 ? Role.PRIMARY : Role.REPLICA;
    // Streams use five of the log's methods; a call to any other fails the test.
    InvocationHandler log =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "role" -> role;
              case "leader" -> leader;
              case "lagMillis" -> lagMillis;
              case "reader" -> this;
              case "confirmLeadership" -> {
                loop.execute(() -> {
                  applyAll();
                  ((ReplicatedLog.Completion) arguments[0]).complete(role == Role.PRIMARY);
                });
                yield null;
              }
              default -> throw new UnsupportedOperationException(method.getName());
            };
    service =
        new StreamService(
            loop,
            task -> {
              if (!diskHangs) {
                loop.execute(task);
              }
            },
            name.member(),
            (ReplicatedLog)
                Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {ReplicatedLog.class}, log),
            this,
            NO_CLAIMS,
            Duration.ofMillis(200));
    loop.listen(name, service);
  }

  void applyAll() {
    while (appliedIndex < shard.getLastIndex()) {
      service.onApplied(shard.getStep(++appliedIndex).entry());
    }
  }

  void pruneThrough(long index) {
    floorIndex = index;
  }

  @Override
  public SchemaHistory getHistory() {
    return shard.getStep(appliedIndex).history().pruneThrough(floorIndex);
  }

  @Override
  public LogPosition getAppliedPosition() {
    return shard.getPosition(appliedIndex);
  }

  @Override
  public LogPosition getPruneFloor() {
    return shard.getPosition(floorIndex);
  }

  @Override
  public boolean hasApplyDelay() {
    return false;
  }

  @Override
  public MemoryBudget getMemory() {
    return memory;
  }

  @Override
  public Instant getTime() {
    return clock.instant();
  }

  @Override
  public void openRowSnapshot(
      TableFilter filter, Consumer<RowSnapshot> onOpened, Consumer<String> onFailed) {
    onOpened.accept(takeRowSnapshot());
  }

  private RowSnapshot takeRowSnapshot() {
    ScriptedShard.Step step = shard.getStep(appliedIndex);
    openSnapshotCount++;
    abortsOpenSnapshots = false;
    return new RowSnapshot() {
      @Override
      public Iterator<byte[]> scanRows(String name, TableVersion version) {
        return step.keysByTable().entrySet().stream()
            .filter(
                table -> step.history().findCurrent(table.getKey()).tableId() == version.tableId())
            .flatMap(table -> table.getValue().stream())
            .toList()
            .stream()
            .map(key -> {
              if (abortsOpenSnapshots) {
                throw new SqlException(SqlError.OVERLOADED, "the snapshot was aborted");
              }
              return ScriptedShard.encodeRow(version.definition(), key);
            })
            .iterator();
      }

      @Override
      public void close() {
        openSnapshotCount--;
      }
    };
  }

  @Override
  public long baseIndex() {
    return Math.max(0, floorIndex - 1);
  }

  @Override
  public long readableIndex() {
    return appliedIndex;
  }

  @Override
  public long findTerm(long index) {
    return index < baseIndex() || index > appliedIndex
        ? ReplicatedLog.NO_TERM
        : shard.getPosition(index).term();
  }

  @Override
  public long findLastIndexBefore(long timestampMillis) {
    return LongStream.rangeClosed(baseIndex() + 1, appliedIndex)
        .filter(index -> shard.getStep(index).entry().timestampMillis() < timestampMillis)
        .max()
        .orElse(baseIndex());
  }

  @Override
  public long findPruneIndexForSize(long maxBytes) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long sizeBytes() {
    throw new UnsupportedOperationException();
  }

  /** Returns a cursor that reads five entries at a time, so that short logs take several slices. */
  @Override
  public LogCursor openCursor(long firstIndex) {
    return new LogCursor() {
      private long nextIndex = firstIndex;

      @Override
      public long nextIndex() {
        return nextIndex;
      }

      @Override
      public void scan(long throughIndex, int maxBytes, Visitor visitor) {
        if (damaged || nextIndex <= baseIndex()) {
          throw new LogReadException(
              damaged ? LogReadException.Reason.DAMAGED : LogReadException.Reason.PRUNED,
              nextIndex);
        }
        for (int count = 0; count < 5 && nextIndex <= throughIndex; count++) {
          LogEntry entry = shard.getStep(nextIndex++).entry();
          visitor.visitEntry(
              entry.term(),
              entry.index(),
              entry.timestampMillis(),
              new ByteReader(entry.payload()));
        }
      }
    };
  }
}
