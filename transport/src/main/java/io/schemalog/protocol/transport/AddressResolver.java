package io.schemalog.protocol.transport;

import io.netty.util.NetUtil;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.ClusterDirectory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** Rereads the cluster file and resolves host names, both of which can block. Thread-safe. */
public final class AddressResolver {
  /** A name that has been resolved before waits this long for a newer answer. */
  private static final long REFRESH_TIMEOUT_MILLIS = 200;

  private static final ThreadFactory THREADS =
      Thread.ofPlatform().name("resolver").daemon().factory();
  private static final Executor FILE_READER = Executors.newSingleThreadExecutor(THREADS);

  /** Has a thread for each host in {@link #LOOKUPS}, so that a slow name delays no other. */
  private static final Executor LOOKUP_THREADS = Executors.newCachedThreadPool(THREADS);

  private static final Map<String, CompletableFuture<InetAddress>> LOOKUPS =
      new ConcurrentHashMap<>();
  private static final Map<String, InetAddress> LAST_ADDRESSES = new ConcurrentHashMap<>();

  private AddressResolver() {}

  static CompletableFuture<ClusterConfig> reloadConfig(ClusterDirectory directory) {
    return CompletableFuture.supplyAsync(directory::reloadConfig, FILE_READER);
  }

  /**
   * While the resolver fails or is slow, a host keeps its last address. Without one, the future
   * fails with an {@link UnknownHostException}.
   */
  public static CompletableFuture<InetSocketAddress> resolve(Address address) {
    String host = address.host();
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    CompletableFuture<InetAddress> found =
        literal == null ? lookUpHost(host) : CompletableFuture.completedFuture(literal);
    return found.thenApply(ip -> new InetSocketAddress(ip, address.port()));
  }

  private static CompletableFuture<InetAddress> lookUpHost(String host) {
    CompletableFuture<InetAddress> lookup =
        LOOKUPS.compute(
            host, (_, last) -> last == null || last.isDone() ? startLookup(host) : last);
    InetAddress known = LAST_ADDRESSES.get(host);
    return known == null
        ? lookup
        : lookup
            .exceptionally(_ -> known)
            .completeOnTimeout(known, REFRESH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  private static CompletableFuture<InetAddress> startLookup(String host) {
    CompletableFuture<InetAddress> lookup = new CompletableFuture<>();
    LOOKUP_THREADS.execute(() -> {
      try {
        InetAddress address = InetAddress.getByName(host);
        LAST_ADDRESSES.put(host, address);
        lookup.complete(address);
      } catch (UnknownHostException | RuntimeException e) {
        lookup.completeExceptionally(e);
      }
    });
    return lookup;
  }
}
