package io.schemalog.tracker;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Catalog;
import io.schemalog.catalog.CatalogManifest;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.protocol.transport.ConnectionHandler;
import io.schemalog.tracker.TrackerMessage.CheckPosition;
import io.schemalog.tracker.TrackerMessage.Confirm;
import io.schemalog.tracker.TrackerMessage.Confirmed;
import io.schemalog.tracker.TrackerMessage.DeclineCompact;
import io.schemalog.tracker.TrackerMessage.Delta;
import io.schemalog.tracker.TrackerMessage.Fetch;
import io.schemalog.tracker.TrackerMessage.Fetched;
import io.schemalog.tracker.TrackerMessage.LimitHeartbeats;
import io.schemalog.tracker.TrackerMessage.PositionChecked;
import io.schemalog.tracker.TrackerMessage.Snapshot;
import io.schemalog.tracker.TrackerMessage.Subscribe;
import io.schemalog.tracker.TrackerMessage.Update;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The server's side of one subscriber's connection. It holds at most one subscription and stops
 * reading while its replies are not being taken, so a slow subscriber costs constant memory.
 */
final class PublisherSession implements ConnectionHandler<TrackerMessage> {
  /** A reply to a fetch ends with the object that takes it past this size. */
  static final int CHUNK_BYTES = 128 << 10;

  /** The deltas that may be in flight, so that consecutive changes wait for no round trip. */
  static final int MAX_UNACKNOWLEDGED_DELTAS = 16;

  /** The deltas that are sent in full after a {@link DeclineCompact}. */
  private static final int FULL_DELTAS_AFTER_DECLINE = 8;

  private static final int MAX_PENDING_CONFIRMATIONS = 4096;

  private final PublisherHost host;
  private final UpdateBuilder updates;
  private final Set<PublisherSession> openSessions;
  private final Runnable onAcknowledged;
  private @Nullable Connection<TrackerMessage> connection;
  private @Nullable Subscribe subscription;

  /**
   * For each delta in flight, the {@link Subscribe} that the subscriber sends after applying it.
   */
  private final List<Subscribe> expectedAcknowledgements = new ArrayList<>();

  private boolean updateAwaitsAcknowledgement;

  /** The catalog of the last snapshot, which stays fetchable while the history moves on. */
  private Catalog announcedCatalog = Catalog.EMPTY;

  private int remainingFullDeltaCount;
  private int pendingConfirmationCount;
  private long acknowledgedIndex;
  private @Nullable Heartbeat lastHeartbeat;
  private int maxSkippedHeartbeatCount;
  private int skippedHeartbeatCount;

  PublisherSession(
      PublisherHost host,
      UpdateBuilder updates,
      Set<PublisherSession> openSessions,
      Runnable onAcknowledged) {
    this.host = host;
    this.updates = updates;
    this.openSessions = openSessions;
    this.onAcknowledged = onAcknowledged;
  }

  /** Returns the last schema index that the subscriber is known to hold. */
  long getAcknowledgedIndex() {
    return acknowledgedIndex;
  }

  @Override
  public void onOpen(Connection<TrackerMessage> opened) {
    connection = opened;
    openSessions.add(this);
    writeHeartbeat(opened, host.getHeartbeat());
  }

  @Override
  public void onMessage(Connection<TrackerMessage> source, TrackerMessage message) {
    switch (message) {
      case Subscribe subscribe -> onSubscribe(subscribe);
      case Fetch fetch -> source.send(readChunk(fetch));
      case Confirm confirm -> confirm(source, confirm);
      case CheckPosition(LogPosition position) -> checkPosition(source, position);
      case LimitHeartbeats limit -> maxSkippedHeartbeatCount = limit.skipCount();
      case DeclineCompact _ -> {
        remainingFullDeltaCount = FULL_DELTAS_AFTER_DECLINE;
        expectedAcknowledgements.clear();
        subscription = null;
      }
      case Heartbeat _, PositionChecked _, Update _, CompactDelta _, Fetched _, Confirmed _ ->
          source.close();
    }
    if (!source.isWritable()) {
      source.setReading(false);
    }
  }

  @Override
  public void onWritable(Connection<TrackerMessage> source) {
    source.setReading(true);
  }

  @Override
  public void onClose(Connection<TrackerMessage> closed, @Nullable Throwable cause) {
    openSessions.remove(this);
  }

  /** Answers the subscription if the history has reached it. */
  void publish() {
    SchemaHistory history = host.getHistory();
    if (subscription == null || history.schemaPosition().index() < subscription.minimumIndex()) {
      return;
    }
    updateAwaitsAcknowledgement = !expectedAcknowledgements.isEmpty();
    if (updateAwaitsAcknowledgement
        && (expectedAcknowledgements.size() == MAX_UNACKNOWLEDGED_DELTAS
            || !requireNonNull(connection).isWritable())) {
      return;
    }
    Update update = updates.build(host, subscription);
    if (update instanceof Snapshot) {
      // The next Subscribe ends a snapshot's transfer, so no earlier one may be in flight.
      if (updateAwaitsAcknowledgement) {
        return;
      }
      subscription = null;
      announcedCatalog = history.catalog();
    } else {
      subscription = new Subscribe(update.position().index() + 1, true);
      expectedAcknowledgements.add(subscription);
    }
    updateAwaitsAcknowledgement = false;
    boolean compacts = remainingFullDeltaCount == 0;
    remainingFullDeltaCount = Math.max(0, remainingFullDeltaCount - 1);
    requireNonNull(connection)
        .send(compacts && update instanceof Delta delta ? CompactDelta.compact(delta) : update);
  }

  void sendHeartbeat(Heartbeat heartbeat) {
    // An update that is due goes first, or the subscriber would take it for lost.
    publish();
    if (skippedHeartbeatCount < maxSkippedHeartbeatCount
        && heartbeat.isEquivalentTo(requireNonNull(lastHeartbeat))) {
      skippedHeartbeatCount++;
    } else if (requireNonNull(connection).isWritable()) {
      skippedHeartbeatCount = 0;
      writeHeartbeat(connection, heartbeat);
    }
  }

  private void writeHeartbeat(Connection<TrackerMessage> subscriber, Heartbeat heartbeat) {
    lastHeartbeat = heartbeat;
    subscriber.send(heartbeat);
  }

  void close() {
    requireNonNull(connection).close();
  }

  /** Any request but an acknowledgement, a repeated one included, restarts from its index. */
  private void onSubscribe(Subscribe request) {
    if (request.acceptsDelta()) {
      acknowledgedIndex = request.minimumIndex() - 1;
      onAcknowledged.run();
    }
    int acknowledgedCount = expectedAcknowledgements.indexOf(request) + 1;
    if (acknowledgedCount == 0) {
      expectedAcknowledgements.clear();
      subscription = request;
      announcedCatalog = Catalog.EMPTY;
      publish();
    } else {
      expectedAcknowledgements.subList(0, acknowledgedCount).clear();
      if (updateAwaitsAcknowledgement) {
        publish();
      }
    }
  }

  /** That an index lies beyond the log, only a confirmed leader can tell. */
  private void checkPosition(Connection<TrackerMessage> source, LogPosition position) {
    Runnable sendReply =
        () -> {
          boolean isInLog = host.containsPosition(position).orElse(false);
          source.send(new PositionChecked(position, isInLog));
          if (isInLog) {
            writeHeartbeat(source, host.getHeartbeat());
          }
        };
    if (host.containsPosition(position).isPresent()) {
      sendReply.run();
    } else {
      runAsConfirmedLeader(sendReply);
    }
  }

  /** Sends no refusal: the subscriber repeats the request to whichever server then leads. */
  private void confirm(Connection<TrackerMessage> source, Confirm request) {
    runAsConfirmedLeader(() ->
        source.send(
            new Confirmed(
                request.requestId(),
                host.getHistory().schemaPosition().index(),
                host.getLineage(request.table()))));
  }

  private void runAsConfirmedLeader(Runnable action) {
    if (pendingConfirmationCount == MAX_PENDING_CONFIRMATIONS) {
      return;
    }
    pendingConfirmationCount++;
    host.confirmLeadership(confirmed -> {
      pendingConfirmationCount--;
      if (confirmed) {
        action.run();
      }
    });
  }

  private Fetched readChunk(Fetch fetch) {
    ByteWriter encoded = new ByteWriter();
    List<TableDefinition> definitions = new ArrayList<>();
    for (Fingerprint fingerprint : fetch.definitions()) {
      TableDefinition definition = host.getHistory().findDefinition(fingerprint);
      if (definition != null && encoded.size() < CHUNK_BYTES) {
        definition.encode(encoded);
        definitions.add(definition);
      }
    }
    List<CatalogManifest> manifests = new ArrayList<>();
    collectManifests(announcedCatalog, new HashSet<>(fetch.subtrees()), manifests, encoded);
    return new Fetched(fetch.requestId(), manifests, definitions);
  }

  private static void collectManifests(
      Catalog node,
      Set<Fingerprint> requested,
      List<CatalogManifest> manifests,
      ByteWriter encoded) {
    if (requested.isEmpty() || encoded.size() >= CHUNK_BYTES) {
      return;
    }
    if (requested.remove(node.hash())) {
      manifests.add(node.toManifest());
      manifests.getLast().encode(encoded);
    }
    for (Catalog child : node.children()) {
      collectManifests(child, requested, manifests, encoded);
    }
  }
}
