package io.schemalog.mysqlquery.topology;

import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * What a shard's leader has found by comparing its replicas with the primary. It is fetched only
 * while replicas are read. Owned by the event loop.
 */
public final class ReplicaComparisons {
  private static final Duration FETCH_INTERVAL = Duration.ofMillis(500);

  private final EventLoop loop;
  private final int shard;
  private final DiscoveryClient leader;
  private final Consumer<String> onVerified;
  private Set<String> differentAddresses = Set.of();
  private long fetchNanos;

  /** {@code onVerified} gets the union of {@link SourceStatus.Server#verifiedOwnGtids}. */
  public ReplicaComparisons(EventLoop loop, int shard, Consumer<String> onVerified) {
    this.loop = loop;
    this.shard = shard;
    this.onVerified = onVerified;
    this.leader = new DiscoveryClient(loop, this::recordServers);
    this.fetchNanos = loop.nanoTime() - FETCH_INTERVAL.toNanos();
  }

  /** Returns whether {@code replica} is known to have other values than the primary. */
  public boolean hasOtherValues(ShardMonitor.Server replica) {
    if (loop.nanoTime() - fetchNanos >= FETCH_INTERVAL.toNanos()) {
      fetchNanos = loop.nanoTime();
      leader.fetchServers(shard, Duration.ZERO);
    }
    return !differentAddresses.isEmpty()
        && differentAddresses.contains(replica.address().toString());
  }

  private void recordServers(List<SourceStatus.Server> servers) {
    differentAddresses =
        servers.stream()
            .filter(SourceStatus.Server::hasOtherValues)
            .map(SourceStatus.Server::address)
            .collect(Collectors.toSet());
    onVerified.accept(
        servers.stream()
            .map(SourceStatus.Server::verifiedOwnGtids)
            .filter(gtids -> !gtids.isEmpty())
            .collect(Collectors.joining(",")));
  }
}
