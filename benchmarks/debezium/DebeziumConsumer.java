import static java.nio.charset.StandardCharsets.UTF_8;

import io.debezium.engine.ChangeEvent;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Properties;

/**
 * Prints the row events of a local MySQL server as JSON lines without schemas.
 *
 * <p>Usage: {@code DebeziumConsumer PORT STATE_DIRECTORY}.
 */
public final class DebeziumConsumer {
  private static final OutputStream OUTPUT =
      new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);

  public static void main(String[] arguments) {
    Properties settings = new Properties();
    settings.put("name", "peer");
    settings.put("topic.prefix", "peer");
    settings.put("connector.class", "io.debezium.connector.mysql.MySqlConnector");
    settings.put("database.hostname", "127.0.0.1");
    settings.put("database.port", arguments[0]);
    settings.put("database.user", "root");
    settings.put("database.password", "");
    settings.put("database.ssl.mode", "disabled");
    settings.put("database.server.id", "5400");
    settings.put("database.connectionTimeZone", "UTC");
    settings.put("database.include.list", "orders");
    settings.put("snapshot.mode", "no_data");
    settings.put("include.schema.changes", "false");
    settings.put("converter.schemas.enable", "false");
    settings.put("poll.interval.ms", "50");
    settings.put("offset.storage", "org.apache.kafka.connect.storage.FileOffsetBackingStore");
    settings.put("offset.storage.file.filename", arguments[1] + "/offsets");
    settings.put("offset.flush.interval.ms", "500");
    settings.put("schema.history.internal", "io.debezium.storage.file.history.FileSchemaHistory");
    settings.put("schema.history.internal.file.filename", arguments[1] + "/history");
    // One conversion thread costs the least CPU for each row.
    settings.put("record.processing.threads", "1");
    DebeziumEngine<ChangeEvent<String, String>> engine =
        DebeziumEngine.create(Json.class)
            .using(settings)
            .notifying(DebeziumConsumer::printBatch)
            .using((_, message, failure) -> System.err.println(message + " " + failure))
            .build();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> closeEngine(engine)));
    engine.run();
  }

  private static void printBatch(
      List<ChangeEvent<String, String>> events,
      DebeziumEngine.RecordCommitter<ChangeEvent<String, String>> committer)
      throws InterruptedException {
    try {
      for (ChangeEvent<String, String> event : events) {
        OUTPUT.write(event.value().getBytes(UTF_8));
        OUTPUT.write('\n');
      }
      if (!events.isEmpty()) {
        committer.markProcessed(events.getLast());
      }
      committer.markBatchFinished();
      OUTPUT.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void closeEngine(DebeziumEngine<?> engine) {
    try {
      engine.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
