package io.schemalog.acceptance.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.acceptance.TestCluster;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.ServerRole;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.stream.StreamRefusedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Reads a real cluster's stream through the library. */
final class StreamReads {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

  private StreamReads() {}

  static ReaderOptions createOptions(String... tables) {
    return new ReaderOptions("test").from(StartPoint.EARLIEST).tables(List.of(tables));
  }

  static ChangeStreamReader open(TestCluster cluster, ReaderOptions options)
      throws StreamRefusedException {
    return ChangeStreamReader.open(cluster.getDirectory().path(), options);
  }

  /** Returns the events up to the current end of each shard. */
  static List<ChangeEvent> readAll(TestCluster cluster, ReaderOptions options) throws Exception {
    try (ChangeStreamReader reader = open(cluster, options.untilNow(true))) {
      return pollUntil(reader, _ -> reader.isFinished());
    }
  }

  static List<ChangeEvent> pollUntil(
      ChangeStreamReader reader, Predicate<List<ChangeEvent>> condition) throws Exception {
    List<ChangeEvent> events = new ArrayList<>();
    Deadline deadline = Deadline.after(Duration.ofMinutes(2));
    while (!condition.test(events)) {
      assertThat(deadline.hasPassed()).as("timed out after %d events", events.size()).isFalse();
      events.addAll(reader.poll(Duration.ofMillis(100)));
    }
    return events;
  }

  /** Returns a position that covers every acknowledged write of {@code shard}. */
  static LogPosition getEnd(TestCluster cluster, int shard) {
    return cluster
        .getControl()
        .callLeader(
            shard, new ControlRequest.DescribeTables(List.of()), ControlResponse.Tables.class)
        .position();
  }

  /** Starts {@code server} and waits until it has recovered, so that another may be killed. */
  static void startAndRecover(TestCluster cluster, NodeName server) {
    cluster.getNodes().start(server);
    TestCluster.waitUntil(
        server + " has recovered",
        () ->
            cluster.getControl().getStatuses(List.of(server)).values().stream()
                .anyMatch(status -> status.role() != ServerRole.RECOVERING));
  }

  /** Returns the latest image of each row event, as text. */
  static List<String> getRows(List<ChangeEvent> events) {
    return events.stream()
        .filter(ChangeEvent.RowChanged.class::isInstance)
        .map(event -> ((ChangeEvent.RowChanged) event).latestImage().toString())
        .toList();
  }

  static List<JsonNode> parseJsonLines(String text) {
    return text.lines().map(StreamReads::parseJson).toList();
  }

  static JsonNode parseJson(String text) {
    try {
      return MAPPER.readTree(text);
    } catch (IOException e) {
      throw new AssertionError("invalid JSON: " + text, e);
    }
  }
}
