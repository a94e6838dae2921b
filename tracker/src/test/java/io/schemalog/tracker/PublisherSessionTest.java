package io.schemalog.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.protocol.transport.Connection;
import io.schemalog.tracker.TrackerMessage.Fetch;
import io.schemalog.tracker.TrackerMessage.Fetched;
import io.schemalog.tracker.TrackerMessage.Subscribe;
import io.schemalog.tracker.TrackerMessage.Update;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A subscriber that takes no messages costs the server a constant amount of memory. */
class PublisherSessionTest {
  private final TrackerFixture cluster = new TrackerFixture(1, 50);
  private final PublisherHost host = cluster.getServer(0, 0);
  private final PublisherSession session =
      new PublisherSession(host, new UpdateBuilder(), new HashSet<>(), () -> {});
  private final CongestedConnection connection = new CongestedConnection();

  @Test
  void queuesOneUpdateAndNoHeartbeatAndThenCoalescesTheRest() {
    session.onOpen(connection);
    connection.queued.clear();
    session.onMessage(
        connection, new Subscribe(host.getHistory().schemaPosition().index() + 1, true));
    for (int shape = 500; shape < 600; shape++) {
      cluster.alter(0, "table1", shape);
      cluster.runFor(10);
      session.sendHeartbeat(host.getHeartbeat());
    }
    assertThat(connection.queued).singleElement().isInstanceOf(Update.class);

    long receivedIndex = ((Update) connection.queued.removeFirst()).position().index();
    session.onWritable(connection);
    session.onMessage(connection, new Subscribe(receivedIndex + 1, true));
    SchemaHistory history = host.getHistory();
    assertThat(history.schemaPosition().index()).isGreaterThan(receivedIndex);
    assertThat(connection.queued)
        .singleElement()
        .isInstanceOfSatisfying(
            Update.class,
            update -> assertThat(update.position()).isEqualTo(history.schemaPosition()));
  }

  @Test
  void takesNoRequestWhileAReplyIsQueued() {
    session.onOpen(connection);
    session.onMessage(connection, new Fetch(1, List.of(), List.of()));
    assertThat(connection.queued).last().isInstanceOf(Fetched.class);
    assertThat(connection.reading).isFalse();
    session.onWritable(connection);
    assertThat(connection.reading).isTrue();
  }

  private static final class CongestedConnection implements Connection<TrackerMessage> {
    final List<TrackerMessage> queued = new ArrayList<>();
    boolean reading = true;

    @Override
    public void send(TrackerMessage message) {
      queued.add(message);
    }

    @Override
    public boolean isWritable() {
      return false;
    }

    @Override
    public void setReading(boolean newReading) {
      reading = newReading;
    }

    @Override
    public void close() {
      throw new AssertionError("the session closed a connection that is only slow");
    }

    @Override
    public String getPeerName() {
      return "router0";
    }
  }
}
