package io.schemalog.agent.stream;

import io.schemalog.agent.state.TimedChange;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TableVersion;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.stream.ConnectorRequest;
import io.schemalog.protocol.stream.ConnectorRequest.DescribeReader;
import io.schemalog.protocol.stream.ConnectorRequest.ListVersions;
import io.schemalog.protocol.stream.ConnectorRequest.LocateCreation;
import io.schemalog.protocol.stream.ConnectorResponse;
import io.schemalog.protocol.stream.ConnectorResponse.TableVersions;
import io.schemalog.protocol.stream.StreamMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the {@link ConnectorRequest}s of one connection in turn. Owned by the event loop. */
final class ConnectorSession {
  private final StreamContext context;
  private final StreamSource source;
  private final ReaderChannel channel;
  private final Registries registries;
  private final Runnable onProgress;
  private boolean isBusy;

  /** {@code onProgress} runs during a long request, to postpone the connection's timeout. */
  ConnectorSession(
      StreamContext context, ReaderChannel channel, Registries registries, Runnable onProgress) {
    this.context = context;
    this.source = context.source();
    this.channel = channel;
    this.registries = registries;
    this.onProgress = onProgress;
  }

  /** Returns whether {@link #handleRequest} may be called, which it may not twice at once. */
  boolean tryBeginRequest() {
    boolean wasIdle = !isBusy;
    isBusy = true;
    return wasIdle;
  }

  /** Must be called on a leader that has just been confirmed. */
  void handleRequest(ConnectorRequest request) {
    switch (request) {
      case ConnectorRequest.RegistryRequest access -> registries.handleRequest(access, this::reply);
      case DescribeReader describe -> locateReaderStart(describe);
      case LocateCreation locate ->
          findLastChange(
              change -> change.position().index() < locate.index() && addsName(change, locate),
              index -> reply(new ConnectorResponse.Creation(findRetainedPosition(index - 1))));
      case ListVersions list -> {
        Iterable<TimedChange> changes = source.getTimedChanges();
        long endIndex = clampIndex(list.endIndex());
        Map<String, TableVersion> current = getVersionsAt(endIndex);
        Supplier<ConnectorResponse> query = () -> listVersions(list, changes, endIndex, current);
        context.reads().submit(channel, query, this::reply);
      }
    }
  }

  private void reply(@Nullable ConnectorResponse response) {
    isBusy = false;
    if (response == null) {
      channel.decline("the server is no longer the leader");
    } else if (!channel.isClosed()) {
      channel.reply(new StreamMessage.ConnectorReply(response));
    }
  }

  private static boolean addsName(TimedChange change, LocateCreation locate) {
    return change.tables().stream()
        .anyMatch(table -> table.before() == null && table.name().equals(locate.table()));
  }

  private @Nullable LogPosition findRetainedPosition(long index) {
    return index < source.getPruneFloor().index() ? null : context.findPosition(index);
  }

  /** Passes the index of the last change that satisfies {@code test}, or 0, to {@code callback}. */
  private void findLastChange(Predicate<TimedChange> test, LongConsumer callback) {
    Iterable<TimedChange> changes = source.getTimedChanges();
    context
        .reads()
        .submit(
            channel,
            () -> {
              long index = 0;
              for (TimedChange change : changes) {
                index = test.test(change) ? change.position().index() : index;
              }
              return index;
            },
            callback::accept);
  }

  private void locateReaderStart(DescribeReader request) {
    Long startMillis = request.startMillis();
    if (startMillis == null) {
      long endIndex = source.getAppliedPosition().index();
      scanForReaderStart(
          request, new ReaderStartScan(context.log().reader(), endIndex, request.name()));
      return;
    }
    // After a clock step, an earlier time can follow the reader's start.
    boolean[] hasStarted = {false};
    findLastChange(
        change -> {
          hasStarted[0] |= change.timeMillis() >= startMillis;
          return !hasStarted[0];
        },
        startIndex -> describeReader(request, startIndex));
  }

  private void scanForReaderStart(DescribeReader request, ReaderStartScan scan) {
    onProgress.run();
    context
        .reads()
        .submit(
            channel,
            scan::scanSlice,
            isComplete -> {
              if (isComplete) {
                describeReader(request, scan.getStartIndex());
              } else {
                scanForReaderStart(request, scan);
              }
            });
  }

  private void describeReader(DescribeReader request, long startIndex) {
    List<String> tables = new ArrayList<>();
    List<String> keyTables = new ArrayList<>();
    getVersionsAt(clampIndex(request.index()))
        .forEach((name, version) -> {
          TableDefinition table = version.definition();
          if (table.hasAliases()) {
            tables.add(name);
            if (table.primaryKeyOrdinals().stream()
                .anyMatch(ordinal -> table.columns().get(ordinal).alias() != null)) {
              keyTables.add(name);
            }
          }
        });
    reply(
        new ConnectorResponse.ReaderDescription(
            source.findRecordedFilter(request.name()), startIndex, tables, keyTables));
  }

  private static ConnectorResponse listVersions(
      ListVersions request,
      Iterable<TimedChange> changes,
      long endIndex,
      Map<String, TableVersion> current) {
    SortedMap<String, List<TableDefinition>> definitions = new TreeMap<>();
    BiConsumer<String, @Nullable TableVersion> collector =
        (name, version) -> {
          if (version != null
              && name.compareTo(request.afterTable()) > 0
              && request.filter().matches(name)) {
            List<TableDefinition> list = definitions.computeIfAbsent(name, _ -> new ArrayList<>());
            if (list.isEmpty() || !list.getLast().equals(version.definition())) {
              list.add(version.definition());
            }
          }
        };
    for (TimedChange change : changes) {
      long index = change.position().index();
      if (index > request.startIndex() && index <= endIndex) {
        change.tables().forEach(table -> collector.accept(table.name(), table.before()));
      }
    }
    current.forEach(collector);
    List<TableVersions> page = new ArrayList<>();
    ByteWriter encoded = new ByteWriter();
    for (var entry : definitions.entrySet()) {
      if (encoded.size() >= ConnectorResponse.PAGE_BYTES) {
        break;
      }
      page.add(
          new TableVersions(entry.getKey(), entry.getValue(), current.containsKey(entry.getKey())));
      page.getLast().encode(encoded);
    }
    return new ConnectorResponse.VersionPage(page, page.size() == definitions.size());
  }

  /** A reader at an index that is not retained is refused when it subscribes. */
  private long clampIndex(long index) {
    return Math.clamp(index, source.getPruneFloor().index(), source.getAppliedPosition().index());
  }

  private Map<String, TableVersion> getVersionsAt(long index) {
    return source.getHistory().advanceTo(index).getVersionsAt(index);
  }
}
