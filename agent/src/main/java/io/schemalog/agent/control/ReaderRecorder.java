package io.schemalog.agent.control;

import io.schemalog.agent.leader.AgentContext;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.control.RecordUpdate;
import io.schemalog.protocol.control.SystemRecord;
import io.schemalog.protocol.rpc.RpcClient;
import io.schemalog.replication.ReplicatedLog;
import io.schemalog.replication.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stores the positions of this server's named readers in the shard's log, through the leader. One
 * entry covers all readers that are due. The records are reports: no reader resumes from them.
 * Owned by the event loop.
 */
public final class ReaderRecorder {
  /** Beyond this, a shard forgets the reader that it saw least recently. */
  static final int MAX_STORED_READERS = 1024;

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);
  private static final long PROGRESS_INTERVAL_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final long IDLE_INTERVAL_MILLIS = Duration.ofMinutes(10).toMillis();

  private final AgentContext context;
  private final Supplier<List<ReaderRecord>> connectedReaders;
  private final ControlService localControl;
  private final RpcClient<ControlRequest, ControlResponse> rpc;
  private final Map<String, ReaderRecord> unsavedExits = new HashMap<>();

  /** Whether a check is scheduled or a write is in flight. */
  private boolean running;

  public ReaderRecorder(
      AgentContext context,
      Supplier<List<ReaderRecord>> connectedReaders,
      ControlService localControl) {
    this.context = context;
    this.connectedReaders = connectedReaders;
    this.localControl = localControl;
    this.rpc = new RpcClient<>(context.loop(), ControlRequest.PROTOCOL);
  }

  /** Must be called when a reader subscribes, and when it disconnects. */
  public void onObserved(ReaderRecord record) {
    if (record.name().equals(ReaderRecord.DEFAULT_NAME)) {
      return;
    }
    if (!record.isConnected() && unsavedExits.size() < MAX_STORED_READERS) {
      unsavedExits.put(record.name(), record);
    }
    if (!running) {
      scheduleCheck();
    }
  }

  /** Returns one record for each name: that of its slowest connection, or else of its exit. */
  public Collection<ReaderRecord> listObserved() {
    Map<String, ReaderRecord> records = new TreeMap<>();
    for (ReaderRecord record : connectedReaders.get()) {
      records.merge(
          record.name(),
          record,
          (first, second) -> second.index() < first.index() ? second : first);
    }
    unsavedExits.forEach(records::putIfAbsent);
    return records.values();
  }

  /** Returns the lag of each reader of {@link #listNamed} that is not connected. */
  public Map<String, Double> getExitedLagSeconds() {
    Map<String, Double> lags = new TreeMap<>();
    long nowMillis = System.currentTimeMillis();
    for (ReaderRecord record : listNamed()) {
      if (!record.isConnected()) {
        lags.put(
            record.name(),
            ReaderQuery.computeLagMillis(record, context.state().getLastEventIndex(), nowMillis)
                / 1e3);
      }
    }
    return lags;
  }

  /** Returns the named readers that this server observes and, on the leader, those that left. */
  public Collection<ReaderRecord> listNamed() {
    Map<String, ReaderRecord> records = new TreeMap<>();
    listExited().forEach(record -> records.put(record.name(), record.withConnected(false)));
    listObserved().forEach(record -> records.put(record.name(), record));
    records.remove(ReaderRecord.DEFAULT_NAME);
    return records.values();
  }

  /** On the leader, returns the stored readers that are not connected to the shard. */
  private List<ReaderRecord> listExited() {
    if (context.log().role() != Role.PRIMARY) {
      return List.of();
    }
    // A server that fails cannot record an exit, but it stops refreshing the record.
    long expiryMillis =
        System.currentTimeMillis() - IDLE_INTERVAL_MILLIS - PROGRESS_INTERVAL_MILLIS;
    return readStored().values().stream()
        .filter(record -> !record.isConnected() || record.seenMillis() < expiryMillis)
        .toList();
  }

  private void scheduleCheck() {
    running = true;
    context.loop().schedule(CHECK_INTERVAL, this::writeDueRecords);
  }

  private void writeDueRecords() {
    Map<String, ReaderRecord> stored = readStored();
    unsavedExits.values().removeIf(exit -> !isDue(exit, stored.get(exit.name())));
    List<ReaderRecord> named =
        listObserved().stream()
            .filter(record -> !record.name().equals(ReaderRecord.DEFAULT_NAME))
            .toList();
    int leader = context.log().leader();
    if (named.isEmpty()) {
      running = false;
    } else if (leader == ReplicatedLog.NO_MEMBER
        || named.stream().noneMatch(record -> isDue(record, stored.get(record.name())))) {
      scheduleCheck();
    } else {
      // The readers that are not due come along, so that all share one entry in each interval.
      List<ReaderRecord> batch =
          named.stream()
              .filter(record ->
                  isDue(record, stored.get(record.name()))
                      || hasAdvanced(record, stored.get(record.name())))
              .limit(MAX_STORED_READERS)
              .toList();
      Map<String, ReaderRecord> exits = Map.copyOf(unsavedExits);
      sendToLeader(
          leader,
          createWrite(batch, stored),
          isWritten -> {
            if (isWritten) {
              batch.forEach(record -> unsavedExits.remove(record.name(), exits.get(record.name())));
            }
            scheduleCheck();
          });
    }
  }

  private boolean isDue(ReaderRecord record, @Nullable ReaderRecord stored) {
    if (stored == null) {
      return true;
    }
    long ageMillis = record.seenMillis() - stored.seenMillis();
    if (!record.isConnected()) {
      return ageMillis > 0 || (ageMillis == 0 && stored.isConnected());
    }
    return !stored.isConnected()
        || ageMillis
            >= (hasAdvanced(record, stored) ? PROGRESS_INTERVAL_MILLIS : IDLE_INTERVAL_MILLIS);
  }

  /** Passing entries without events, such as these records, is no progress. */
  private boolean hasAdvanced(ReaderRecord record, @Nullable ReaderRecord stored) {
    return stored != null
        && Math.min(record.index(), context.state().getLastEventIndex()) > stored.index();
  }

  private ControlRequest createWrite(List<ReaderRecord> batch, Map<String, ReaderRecord> stored) {
    List<RecordUpdate> updates = new ArrayList<>();
    Map<String, ReaderRecord> others = new HashMap<>(stored);
    for (ReaderRecord record : batch) {
      updates.add(new RecordUpdate(ReaderRecord.getKey(record.name()), record.toBytes()));
      others.remove(record.name());
    }
    others.values().stream()
        .sorted(Comparator.comparingLong(ReaderRecord::seenMillis).reversed())
        .skip((long) MAX_STORED_READERS - batch.size())
        .forEach(record -> updates.add(new RecordUpdate(ReaderRecord.getKey(record.name()), null)));
    SystemRecord guard = context.state().getSystemRecords().find(ReaderRecord.GUARD_KEY);
    return new ControlRequest.WriteRecords(
        new ControlRequest.WriteRecord(
            ReaderRecord.GUARD_KEY,
            guard == null ? SystemRecord.ABSENT : guard.version(),
            new byte[0]),
        updates);
  }

  /** {@code listener} receives whether the leader confirmed the write. */
  private void sendToLeader(int leader, ControlRequest request, Consumer<Boolean> listener) {
    if (context.log().role() == Role.PRIMARY) {
      localControl.handleRequest(
          request, response -> listener.accept(response instanceof ControlResponse.RecordWritten));
    } else {
      rpc.call(NodeName.server(context.state().getShard(), leader), request, WRITE_TIMEOUT)
          .whenComplete(
              (response, _) -> listener.accept(response instanceof ControlResponse.RecordWritten));
    }
  }

  private Map<String, ReaderRecord> readStored() {
    return context.state().getSystemRecords().findByPrefix(ReaderRecord.KEY_PREFIX).stream()
        .map(ReaderRecord::fromRecord)
        .collect(Collectors.toMap(ReaderRecord::name, record -> record));
  }
}
