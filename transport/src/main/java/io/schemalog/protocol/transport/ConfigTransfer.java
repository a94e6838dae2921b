package io.schemalog.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.protocol.cluster.ClusterDirectory;
import io.schemalog.protocol.cluster.ClusterFile;
import io.schemalog.protocol.cluster.NodeName;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a node's configuration if it has a later version. The client sends its own version, and
 * the node answers with its cluster file, or with no bytes. Owned by the event loop.
 */
public final class ConfigTransfer {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration UPDATE_TIMEOUT = Duration.ofSeconds(2);

  private record Message(int version, byte[] content) {}

  private static final Protocol<Message> PROTOCOL =
      new Protocol<>(
          Service.CONFIGURATION,
          new Codec<>() {
            @Override
            public void encode(Message message, ByteWriter writer) {
              writer.writeVarInt(message.version);
              writer.writeBytes(message.content);
            }

            @Override
            public Message decode(ByteReader reader) {
              return new Message(reader.readVarInt(), reader.readBytes());
            }
          });

  private final NettyEventLoop loop;
  private CompletableFuture<Void> latestFetch = CompletableFuture.completedFuture(null);

  ConfigTransfer(NettyEventLoop loop) {
    this.loop = loop;
  }

  /** Adopts what two servers of shard 0 know, as far as they answer. Needs no leader. Blocks. */
  public static void updateDirectory(NettyEventLoop loop) {
    var _ = tryUpdateDirectory(loop);
  }

  /** Like {@link #updateDirectory}. Returns false after a timeout, but not after refusals. */
  public static boolean tryUpdateDirectory(NettyEventLoop loop) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    AtomicInteger answerCount = new AtomicInteger();
    CompletableFuture<?>[] fetches =
        NodeName.serversOf(0).stream()
            .map(server ->
                fetchConfig(loop, server)
                    .thenRun(() -> {
                      if (answerCount.incrementAndGet() == 2) {
                        done.complete(true);
                      }
                    }))
            .toArray(CompletableFuture<?>[]::new);
    var _ = CompletableFuture.allOf(fetches).whenComplete((_, _) -> done.complete(true));
    return done.completeOnTimeout(false, UPDATE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
  }

  /** Completes on the loop, once its directory has at least the version of {@code node}. */
  private static CompletableFuture<Void> fetchConfig(NettyEventLoop loop, NodeName node) {
    return CompletableFuture.completedFuture(node)
        .thenComposeAsync(new ConfigTransfer(loop)::startFetch, loop);
  }

  static ServiceRegistry.Binding<?> createBinding(ClusterDirectory directory) {
    return new ServiceRegistry.Binding<>(PROTOCOL, () -> new Sender(directory));
  }

  /** Fetches {@code version} from {@code node}, unless a fetch in progress brings it. */
  CompletableFuture<Void> awaitVersion(NodeName node, int version) {
    if (latestFetch.isDone()) {
      latestFetch = startFetch(node);
      return latestFetch;
    }
    return latestFetch
        .exceptionally(_ -> null)
        .thenCompose(_ ->
            getOwnVersion() >= version
                ? CompletableFuture.completedFuture(null)
                : startFetch(node));
  }

  private CompletableFuture<Void> startFetch(NodeName node) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    Connection<Message> connection =
        loop.connect(
            node,
            PROTOCOL,
            new ConnectionHandler<>() {
              @Override
              public void onMessage(Connection<Message> source, Message message) {
                if (message.content.length > 0) {
                  loop.getDirectory()
                      .adoptStoredConfig(
                          ClusterFile.parse("the configuration of " + node, message.content));
                }
                result.complete(null);
                source.close();
              }

              @Override
              public void onClose(Connection<Message> closed, @Nullable Throwable cause) {
                result.completeExceptionally(
                    new IOException(node + " has not sent its configuration", cause));
              }
            });
    connection.send(new Message(getOwnVersion(), new byte[0]));
    loop.schedule(
        TIMEOUT,
        () -> {
          if (result.completeExceptionally(
              new IOException(node + " has not sent its configuration in time"))) {
            connection.close();
          }
        });
    return result;
  }

  private int getOwnVersion() {
    return loop.getDirectory().config().revision().version();
  }

  private record Sender(ClusterDirectory directory) implements ConnectionHandler<Message> {
    @Override
    public void onMessage(Connection<Message> connection, Message request) {
      var config = directory.config();
      int version = config.revision().version();
      connection.send(
          new Message(
              version,
              version > request.version
                  ? ClusterFile.format(config).getBytes(UTF_8)
                  : new byte[0]));
    }

    @Override
    public void onClose(Connection<Message> connection, @Nullable Throwable cause) {}
  }
}
