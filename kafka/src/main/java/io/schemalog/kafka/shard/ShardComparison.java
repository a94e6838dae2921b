package io.schemalog.kafka.shard;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.stream.StartPoint;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares a shard's tables with those of the lowest other shard that answers, before their first
 * rows are sent. A sink creates its columns from the first record of any shard, and no statement in
 * the stream shows a difference that already exists. The shards of one task share an instance,
 * whose maps the event loop owns.
 */
public final class ShardComparison {
  /**
   * Throws if one sink cannot hold the rows of both versions of {@code table}. Called on the event
   * loop.
   */
  public interface Check {
    void checkVersions(String table, Version own, Version other);

    /** Only one of {@code shard} and the shard that it is compared with has {@code table}. */
    default void onUnsharedTable(int shard, String table, TableDefinition definition) {}
  }

  /** A table's definition on {@code shard}. */
  public record Version(int shard, TableDefinition definition) {}

  private record Tables(int shard, Map<String, Fingerprint> fingerprints) {}

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_REFERENCE_COUNT = 3;

  private final EventLoop loop;
  private final int shardCount;
  private final TableFilter filter;
  private final Map<Integer, ShardOffset> offsets;
  private final StartPoint start;
  private final Check check;
  private final Map<Integer, CompletableFuture<Optional<Tables>>> references = new HashMap<>();
  private final Map<Fingerprint, CompletableFuture<Optional<TableDefinition>>> definitions =
      new HashMap<>();

  /**
   * {@code offsets} are those of all shards at the task's start. A shard without one begins at
   * {@code start}.
   */
  public ShardComparison(
      EventLoop loop,
      int shardCount,
      TableFilter filter,
      Map<Integer, ShardOffset> offsets,
      StartPoint start,
      Check check) {
    this.start = start;
    this.loop = loop;
    this.shardCount = shardCount;
    this.filter = filter;
    this.offsets = offsets;
    this.check = check;
  }

  /**
   * Checks the tables that {@code shard} has yet to send at {@code offset}. The result fails with
   * the check's exception.
   */
  public CompletableFuture<Void> compareTables(int shard, @Nullable ShardOffset offset) {
    List<String> globs =
        offset == null || offset.needsSnapshot()
            ? filter.listGlobs()
            : offset.topics().selection().unsentGlobs();
    if (globs.isEmpty() || shardCount == 1) {
      return CompletableFuture.allOf();
    }
    List<Integer> candidates =
        IntStream.range(0, shardCount)
            .filter(other -> other != shard)
            .limit(MAX_REFERENCE_COUNT)
            .boxed()
            .toList();
    // While this shard is unreachable, so may the others be, and their timeouts must not start.
    return ShardLookup.start(loop, shard, new StreamMessage.ReadClock(), StreamMessage.Clock.class)
        .thenComposeAsync(_ -> findReference(candidates), loop)
        .thenCompose(reference ->
            (offset == null
                    ? locateStart(shard)
                    : CompletableFuture.completedFuture(Long.MAX_VALUE))
                .thenCompose(index ->
                    ShardLookup.start(
                        loop,
                        shard,
                        new StreamMessage.ListTables(new TableFilter(globs), index),
                        StreamMessage.TableList.class))
                .thenCompose(own ->
                    own.isEmpty() || reference.isEmpty()
                        ? CompletableFuture.allOf()
                        : checkTables(
                            new Tables(shard, own.get().fingerprints()),
                            reference.get(),
                            new TableFilter(globs))));
  }

  /** Returns the index of a start time, and otherwise one after the end of the log. */
  private CompletableFuture<Long> locateStart(int shard) {
    if (!(start instanceof StartPoint.Time(Instant time))) {
      return CompletableFuture.completedFuture(Long.MAX_VALUE);
    }
    return sendRequest(
            shard, new StreamMessage.LocateCommit(time.toEpochMilli()), StreamMessage.Located.class)
        .thenApply(
            response -> response.map(located -> located.start().index()).orElse(Long.MAX_VALUE));
  }

  private static <T> boolean hasTimedOut(CompletableFuture<Optional<T>> result) {
    return result.isDone() && result.join().isEmpty();
  }

  private CompletableFuture<Optional<Tables>> findReference(List<Integer> candidates) {
    references.values().removeIf(ShardComparison::hasTimedOut);
    return references
        .computeIfAbsent(candidates.getFirst(), this::listSentTables)
        .thenComposeAsync(
            tables ->
                tables.isEmpty() && candidates.size() > 1
                    ? findReference(candidates.subList(1, candidates.size()))
                    : CompletableFuture.completedFuture(tables),
            loop);
  }

  /** A shard's records have the definitions at its offset. */
  private CompletableFuture<Optional<Tables>> listSentTables(int shard) {
    ShardOffset offset = offsets.get(shard);
    LogPosition position = offset == null ? null : offset.checkpoint().findPosition(shard);
    return (position == null
            ? locateStart(shard)
            : CompletableFuture.completedFuture(position.index()))
        .thenCompose(index ->
            sendRequest(
                shard, new StreamMessage.ListTables(filter, index), StreamMessage.TableList.class))
        .thenApply(response -> response.map(list -> new Tables(shard, list.fingerprints())));
  }

  private CompletableFuture<Void> checkTables(Tables own, Tables reference, TableFilter compared) {
    int shard = own.shard();
    CompletableFuture<Void> result =
        reportUnsharedTables(shard, own, reference, compared)
            .thenCompose(_ -> reportUnsharedTables(shard, reference, own, compared));
    for (Map.Entry<String, Fingerprint> table : own.fingerprints().entrySet()) {
      Fingerprint other = reference.fingerprints().get(table.getKey());
      if (other != null && !other.equals(table.getValue())) {
        result =
            result.thenComposeAsync(
                _ ->
                    fetchVersion(shard, table.getValue())
                        .thenAcceptBoth(
                            fetchVersion(reference.shard(), other),
                            (first, second) -> {
                              if (first.isPresent() && second.isPresent()) {
                                check.checkVersions(table.getKey(), first.get(), second.get());
                              }
                            }),
                loop);
      }
    }
    return result;
  }

  /** Reports to the check of {@code shard} those of {@code tables} that {@code other} lacks. */
  private CompletableFuture<Void> reportUnsharedTables(
      int shard, Tables tables, Tables other, TableFilter compared) {
    CompletableFuture<Void> result = CompletableFuture.allOf();
    for (Map.Entry<String, Fingerprint> table : tables.fingerprints().entrySet()) {
      String name = table.getKey();
      if (compared.matches(name) && !other.fingerprints().containsKey(name)) {
        result =
            result
                .thenComposeAsync(_ -> fetchVersion(tables.shard(), table.getValue()), loop)
                .thenAccept(found ->
                    found.ifPresent(
                        version -> check.onUnsharedTable(shard, name, version.definition())));
      }
    }
    return result;
  }

  private CompletableFuture<Optional<Version>> fetchVersion(int shard, Fingerprint fingerprint) {
    return definitions
        .computeIfAbsent(
            fingerprint,
            _ ->
                sendRequest(
                        shard,
                        new StreamMessage.FetchDefinitions(List.of(fingerprint)),
                        StreamMessage.Definitions.class)
                    .thenApply(response ->
                        response.map(found ->
                            found.definitions().getFirst().selectNames(filter.takesNewNames()))))
        .thenApply(found -> found.map(definition -> new Version(shard, definition)));
  }

  /**
   * The result completes on the event loop, and is empty if {@code shard} does not answer in time.
   */
  private <T> CompletableFuture<Optional<T>> sendRequest(
      int shard, StreamMessage.Request request, Class<T> responseType) {
    CompletableFuture<Optional<T>> result = ShardLookup.start(loop, shard, request, responseType);
    loop.schedule(REQUEST_TIMEOUT, () -> result.complete(Optional.empty()));
    return result;
  }
}
