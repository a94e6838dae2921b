package io.schemalog.kafka.shard;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.stream.TableFilter;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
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
  private final Check check;
  private final Map<Integer, CompletableFuture<Optional<Tables>>> references = new HashMap<>();
  private final Map<Fingerprint, CompletableFuture<Optional<TableDefinition>>> definitions =
      new HashMap<>();

  /** {@code offsets} are those of all shards at the task's start. */
  public ShardComparison(
      EventLoop loop,
      int shardCount,
      TableFilter filter,
      Map<Integer, ShardOffset> offsets,
      Check check) {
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
    var request = new StreamMessage.ListTables(new TableFilter(globs), Long.MAX_VALUE);
    return CompletableFuture.completedFuture(candidates)
        .thenComposeAsync(this::findReference, loop)
        .thenCompose(reference ->
            ShardLookup.start(loop, shard, request, StreamMessage.TableList.class)
                .thenCompose(own ->
                    checkTables(
                        new Tables(
                            shard, own.map(StreamMessage.TableList::fingerprints).orElse(Map.of())),
                        reference)));
  }

  private CompletableFuture<Tables> findReference(List<Integer> candidates) {
    return references
        .computeIfAbsent(candidates.getFirst(), this::listSentTables)
        .thenCompose(tables ->
            tables.isEmpty() && candidates.size() > 1
                ? findReference(candidates.subList(1, candidates.size()))
                : CompletableFuture.completedFuture(
                    tables.orElse(new Tables(candidates.getFirst(), Map.of()))));
  }

  /** A shard's records have the definitions at its offset. */
  private CompletableFuture<Optional<Tables>> listSentTables(int shard) {
    ShardOffset offset = offsets.get(shard);
    LogPosition position = offset == null ? null : offset.checkpoint().findPosition(shard);
    var request =
        new StreamMessage.ListTables(filter, position == null ? Long.MAX_VALUE : position.index());
    return sendRequest(shard, request, StreamMessage.TableList.class)
        .thenApply(response -> response.map(list -> new Tables(shard, list.fingerprints())));
  }

  private CompletableFuture<Void> checkTables(Tables own, Tables reference) {
    CompletableFuture<Void> result = CompletableFuture.allOf();
    int shard = own.shard();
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
