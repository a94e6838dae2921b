package io.schemalog.acceptance.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.cluster.NodeConfig;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.cluster.Settings;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StreamRefusedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Scripted shards of three servers each, and real readers, on one {@link SimulatedLoop}. */
final class ScriptedCluster {
  final SimulatedLoop loop = new SimulatedLoop();
  final List<ScriptedShard> shards = new ArrayList<>();
  final List<ScriptedServer> servers = new ArrayList<>();

  private final ClusterConfig config;

  ScriptedCluster(int shardCount) {
    List<NodeName> names = new ArrayList<>(List.of(NodeName.router(0)));
    for (int shard = 0; shard < shardCount; shard++) {
      shards.add(new ScriptedShard(shard));
      for (NodeName name : NodeName.serversOf(shard)) {
        names.add(name);
        servers.add(new ScriptedServer(name, shards.getLast(), loop));
      }
    }
    config =
        new ClusterConfig(
            "scripted",
            Settings.DEFAULTS,
            names.stream()
                .map(name -> new NodeConfig(name, new Address("127.0.0.1", 1), 0))
                .toList());
  }

  void applyAll() {
    servers.forEach(ScriptedServer::applyAll);
  }

  ChangeStreamReader open(ReaderOptions options) throws StreamRefusedException {
    return ChangeStreamReader.open(loop, config, options);
  }

  /** Returns the one server to which the only reader of the only shard is subscribed. */
  ScriptedServer findServingServer() {
    List<ScriptedServer> serving =
        servers.stream().filter(server -> !server.service.getStatus().isEmpty()).toList();
    assertThat(serving).hasSize(1);
    return serving.getFirst();
  }

  /** Polls for {@code millis} of simulated time, or until the reader finishes. */
  List<ChangeEvent> poll(ChangeStreamReader reader, int millis) throws Exception {
    List<ChangeEvent> events = new ArrayList<>();
    for (int elapsed = 0; elapsed < millis && !reader.isFinished(); elapsed += 5) {
      loop.runFor(Duration.ofMillis(5));
      events.addAll(reader.poll(Duration.ZERO));
    }
    return events;
  }

  /** Reads to the current end, and returns the events in {@link ScriptedShard}'s form. */
  List<String> readAll(ReaderOptions options) throws Exception {
    try (ChangeStreamReader reader = open(options.untilNow(true))) {
      List<String> events = describe(poll(reader, 60_000));
      assertThat(reader.isFinished()).isTrue();
      return events;
    }
  }

  static List<String> describe(List<ChangeEvent> events) {
    return events.stream().map(ScriptedShard::describe).toList();
  }
}
