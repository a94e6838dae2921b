package io.schemalog.kafka.shard;

import io.schemalog.kafka.registry.LeaderClient;
import io.schemalog.kafka.sink.FieldRegistry;
import io.schemalog.kafka.sink.TableRules;
import io.schemalog.protocol.cluster.ClusterConfig;
import io.schemalog.protocol.transport.EventLoop;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StreamRefusedException;
import java.util.List;

/** What the classes that read one shard share. {@code bufferBytes} applies to each reader. */
record ShardContext(
    EventLoop loop,
    ClusterConfig cluster,
    int shard,
    SourceSettings settings,
    int bufferBytes,
    LeaderClient leader,
    FieldRegistry fields,
    RecordWriter output,
    Activity activity) {
  TableRules getRules() {
    return settings.rules();
  }

  /** Returns new options for the shard's named reader. */
  ReaderOptions createOptions() {
    return settings.createReaderOptions().shards(List.of(shard)).bufferBytes(bufferBytes);
  }

  /**
   * Under the connector's name, it would replace the recorded position and tables of that reader.
   */
  ReaderOptions createAuxiliaryOptions(List<String> globs) {
    return createOptions().unnamed().tables(globs);
  }

  ChangeStreamReader openReader(ReaderOptions options) throws StreamRefusedException {
    return ChangeStreamReader.open(loop, cluster, options);
  }
}
