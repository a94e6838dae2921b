package io.schemalog.kafka.registry;

import io.schemalog.protocol.stream.ConnectorRequest;
import io.schemalog.protocol.stream.ConnectorResponse;
import io.schemalog.protocol.stream.RegistryEntry;
import java.security.SecureRandom;
import java.util.List;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A named set of records in a shard's replicated state, written by compare-and-set. */
public record Registry(LeaderClient leader, String name) {
  /** A write ends with the record that takes it beyond this size. */
  private static final int WRITE_BYTES = 128 << 10;

  private static final SecureRandom RANDOM = new SecureRandom();

  /** Has every write through {@code version}, and perhaps parts of later ones. */
  public record Contents(long version, SortedMap<String, byte[]> values) {}

  /** Returns the start of {@code updates} that fits in one write. */
  public static List<RegistryEntry> selectBatch(List<RegistryEntry> updates) {
    int count = 0;
    for (long bytes = 0; bytes < WRITE_BYTES && count < updates.size(); count++) {
      byte[] value = updates.get(count).value();
      bytes += updates.get(count).key().length() + (value == null ? 0L : value.length);
    }
    return updates.subList(0, count);
  }

  /** Reads the records that were written after {@code version}, which is 0 for all. */
  public CompletableFuture<Contents> readAfter(long version) {
    return readPages(version, new Contents(Long.MAX_VALUE, new TreeMap<>()));
  }

  /**
   * Makes {@code updates} in order, in as many writes as their size needs. The result is the new
   * version, or empty if another client has written since {@code expectedVersion}.
   */
  public CompletableFuture<OptionalLong> write(long expectedVersion, List<RegistryEntry> updates) {
    List<RegistryEntry> batch = selectBatch(updates);
    return leader
        .sendRequest(
            new ConnectorRequest.WriteRegistry(
                name, expectedVersion, RANDOM.nextLong(), batch, /* deletesIfEmpty= */ false),
            ConnectorResponse.class)
        .thenCompose(response -> {
          if (!(response instanceof ConnectorResponse.Written(long version))) {
            return CompletableFuture.completedFuture(OptionalLong.empty());
          }
          return batch.size() == updates.size()
              ? CompletableFuture.completedFuture(OptionalLong.of(version))
              : write(version, updates.subList(batch.size(), updates.size()));
        });
  }

  /** Deletes every record, and then the registry itself. */
  public CompletableFuture<Void> delete() {
    return readAfter(0)
        .thenCompose(contents -> {
          if (contents.version() == 0) {
            return CompletableFuture.allOf();
          }
          List<RegistryEntry> batch =
              selectBatch(
                  contents.values().keySet().stream()
                      .map(key -> new RegistryEntry(key, null))
                      .toList());
          var request =
              new ConnectorRequest.WriteRegistry(
                  name, contents.version(), RANDOM.nextLong(), batch, /* deletesIfEmpty= */ true);
          return leader.sendRequest(request, ConnectorResponse.class).thenCompose(_ -> delete());
        });
  }

  private CompletableFuture<Contents> readPages(long afterVersion, Contents earlier) {
    SortedMap<String, byte[]> values = earlier.values();
    return leader
        .sendRequest(
            new ConnectorRequest.ReadRegistry(
                name, afterVersion, values.isEmpty() ? "" : values.lastKey()),
            ConnectorResponse.RegistryPage.class)
        .thenCompose(page -> {
          page.records().forEach(record -> values.put(record.key(), record.value()));
          Contents contents = new Contents(Math.min(earlier.version(), page.version()), values);
          return page.isLast()
              ? CompletableFuture.completedFuture(contents)
              : readPages(afterVersion, contents);
        });
  }
}
