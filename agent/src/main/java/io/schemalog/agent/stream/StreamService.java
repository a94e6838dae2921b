package io.schemalog.agent.stream;

import static java.util.Objects.requireNonNull;

import io.schemalog.monitoring.MetricRegistry;
import io.schemalog.protocol.control.ReaderLag;
import io.schemalog.protocol.control.ReaderRecord;
import io.schemalog.protocol.stream.StreamMessage;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.replication.LogEntry;
import io.schemalog.replication.ReplicatedLog;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves one server's change-stream readers. A reader at the end of the log is fed by the {@link
 * LiveTail}; any other by {@link BackgroundReads}. Owned by the event loop.
 */
public final class StreamService {
  /** Further readers are declined and try another server. */
  public static final int MAX_CONNECTIONS = 2_048;

  static final Duration TICK_INTERVAL = Duration.ofMillis(500);

  private final StreamContext context;
  private final Set<StreamSession> sessions = new LinkedHashSet<>();
  private EventLoop.@Nullable Timer tickTimer;
  private Consumer<ReaderRecord> readerListener = _ -> {};
  private Registries registries = (_, responder) -> responder.accept(null);

  /**
   * Creates the service.
   *
   * @param background runs log and snapshot reads
   * @param member this server's member index
   * @param batchDelay the interval between two batches to a live reader
   */
  public StreamService(
      EventLoop loop,
      Executor background,
      int member,
      ReplicatedLog log,
      StreamSource source,
      NameClaims claims,
      Duration batchDelay) {
    EntryTranslator translator = new EntryTranslator();
    context =
        new StreamContext(
            loop,
            member,
            log,
            source,
            claims,
            translator,
            new LiveTail(loop, source, translator, batchDelay),
            new BackgroundReads(loop, background),
            new SendBuffers(source.getMemory().createReservation()),
            new ReaderMemory(source.getMemory()));
  }

  /** Returns the handler for one accepted connection of {@link StreamMessage#PROTOCOL}. */
  public ConnectionHandler<StreamMessage> newHandler() {
    return new ConnectionHandler<>() {
      private @Nullable StreamSession session;

      @Override
      public void onOpen(Connection<StreamMessage> connection) {
        session = new StreamSession(context, connection, readerListener, registries);
        addSession(session);
      }

      @Override
      public void onMessage(Connection<StreamMessage> connection, StreamMessage message) {
        requireNonNull(session).onMessage(message);
      }

      @Override
      public void onWritable(Connection<StreamMessage> connection) {
        requireNonNull(session).onWritable();
      }

      @Override
      public void onClose(Connection<StreamMessage> connection, @Nullable Throwable cause) {
        if (session != null) {
          removeSession(session);
        }
      }
    };
  }

  /** Must be called for every entry, in order, once the source reflects it. */
  public void onApplied(LogEntry entry) {
    if (!sessions.isEmpty()) {
      if (context.claims().mayHaveChangedAt(entry.index())) {
        List.copyOf(sessions).forEach(StreamSession::checkClaim);
      }
      context.tail().append(entry);
    }
  }

  /** Must be called when the source's state jumps without {@link #onApplied}. */
  public void onStateReplaced() {
    declineAll("the server's state was replaced");
    context.tail().reset();
  }

  /** Returns the subscribed readers, in the order in which they connected. */
  public List<ReaderLag> getStatus() {
    return sessions.stream().flatMap(session -> session.findStatus().stream()).toList();
  }

  /** Returns the positions of the readers that have a connection. */
  public List<ReaderRecord> listObservedReaders() {
    return sessions.stream()
        .flatMap(session -> session.findRecord().stream())
        .filter(ReaderRecord::isConnected)
        .toList();
  }

  /** Sets the listener that is called when a reader is accepted, and when it disconnects. */
  public void setReaderListener(Consumer<ReaderRecord> listener) {
    readerListener = listener;
  }

  public void setRegistries(Registries service) {
    registries = service;
  }

  /** {@code exitedLagSeconds} gives the lag of the readers that are no longer connected. */
  public void registerMetrics(
      MetricRegistry registry, Supplier<Map<String, Double>> exitedLagSeconds) {
    StreamMetrics.register(registry, context, this::getStatus, exitedLagSeconds);
  }

  public void close() {
    declineAll("the server is stopping");
  }

  private void declineAll(String reason) {
    sessions.forEach(session -> session.decline(reason));
  }

  private void addSession(StreamSession session) {
    if (sessions.size() >= MAX_CONNECTIONS) {
      session.decline("the server has reached its limit of " + MAX_CONNECTIONS + " readers");
      return;
    }
    if (sessions.isEmpty()) {
      context.tail().reset();
      scheduleTick();
    }
    sessions.add(session);
  }

  private void removeSession(StreamSession session) {
    session.onClosed();
    if (sessions.remove(session) && sessions.isEmpty()) {
      requireNonNull(tickTimer).cancel();
      context.tail().reset();
    }
  }

  private void scheduleTick() {
    tickTimer =
        context
            .loop()
            .schedule(
                TICK_INTERVAL,
                () -> {
                  scheduleTick();
                  sessions.forEach(StreamSession::onTick);
                });
  }
}
