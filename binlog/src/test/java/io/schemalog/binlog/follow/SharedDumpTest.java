package io.schemalog.binlog.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.binlog.event.BinlogEvent;
import io.schemalog.binlog.event.EventTypes;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.binlog.source.MysqlSession;
import io.schemalog.binlog.source.UnfollowableException;
import io.schemalog.binlog.translate.MysqlExtension;
import io.schemalog.launcher.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Compares shared readers with a connection of their own. */
@ExtendWith(MysqlExtension.class)
@Timeout(120)
final class SharedDumpTest {
  private LocalMysql mysql;
  private MysqlSession session;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    mysql = LocalMysql.start(directory.resolve("server"), FreePorts.reservePorts(1));
    mysql.execute("CREATE DATABASE shop", "CREATE TABLE shop.item (body LONGBLOB)");
    session = new MysqlSession(mysql);
  }

  @AfterEach
  void stopServer() throws SQLException {
    session.close();
    mysql.close();
  }

  @Test
  void readersThatStallAnywhereGetEveryEventAndShareAgain() throws Exception {
    GtidSet start = session.queryExecutedSet();
    insertRows(100, 3_000_000, 100);
    GtidSet middle = session.queryExecutedSet();
    try (EventStream fast = openShared(start);
        EventStream idle = openShared(start);
        EventStream insideEvent = openShared(start);
        EventStream later = openShared(middle)) {
      List<String> events = new ArrayList<>(readTransactions(insideEvent, 1));
      do {
        while (!insideEvent.readEvent()) {
          // A heartbeat is no event.
        }
        events.add(
            insideEvent.getEvent().getBodyLength() > 1_000_000 ? "" : describeEvent(insideEvent));
      } while (!events.getLast().isEmpty());
      session.execute("FLUSH LOCAL BINARY LOGS");
      insertRows(900_000, 900_000, 900_000, 900_000, 900_000, 900_000, 6_000_000, 100);

      List<String> expected = readOwn(start, 11);
      assertThat(readTransactions(fast, 11)).isEqualTo(expected);
      events.set(events.size() - 1, describeEvent(insideEvent));
      events.addAll(readTransactions(insideEvent, 10));
      assertThat(events).isEqualTo(expected);
      assertThat(readTransactions(idle, 11)).isEqualTo(expected);
      assertThat(readTransactions(later, 8)).isEqualTo(readOwn(middle, 8));

      List<EventStream> readers = List.of(fast, idle, insideEvent, later);
      while (countDumps() > 1) {
        for (EventStream reader : readers) {
          assertThat(reader.readEvent()).isFalse();
        }
      }
      GtidSet end = session.queryExecutedSet();
      insertRows(100);
      for (EventStream reader : readers) {
        assertThat(readTransactions(reader, 1)).isEqualTo(readOwn(end, 1));
      }
    }
  }

  @Test
  void refusalOfOneReaderSparesThoseThatJoinedIt() throws Exception {
    GtidSet start = session.queryExecutedSet();
    session.execute("FLUSH LOCAL BINARY LOGS");
    session.execute("PURGE BINARY LOGS TO '" + session.queryLogStatus().getFirst() + "'");
    insertRows(100);
    try (EventStream refused = openShared(GtidSet.EMPTY);
        EventStream accepted = openShared(start)) {
      assertThat(readTransactions(accepted, 1)).isEqualTo(readOwn(start, 1));
      assertThatThrownBy(() -> readTransactions(refused, 1))
          .isInstanceOf(UnfollowableException.class);
    }
  }

  @Test
  void newReaderGetsNoEventFromBeforeAReset() throws Exception {
    try (EventStream former = openShared(GtidSet.EMPTY)) {
      insertRows(100);
      var _ = readTransactions(former, 1);
      session.execute(
          session.getVersion().id() < 80400 ? "RESET MASTER" : "RESET BINARY LOGS AND GTIDS");
      insertRows(200);
      try (EventStream current = openShared(GtidSet.EMPTY)) {
        assertThat(readTransactions(current, 1)).isEqualTo(readOwn(GtidSet.EMPTY, 1));
      }
    }
  }

  private EventStream openShared(GtidSet excluded) throws SQLException {
    return new SharedDump(new MysqlSession(mysql), mysql, excluded);
  }

  private void insertRows(int... lengths) throws SQLException {
    for (int length : lengths) {
      session.execute(
          "INSERT shop.item VALUES (REPEAT(RANDOM_BYTES(100), %d))".formatted(length / 100));
    }
  }

  private int countDumps() throws SQLException {
    return session
        .queryRows("SELECT 1 FROM information_schema.processlist WHERE command LIKE 'Binlog%'")
        .size();
  }

  private List<String> readOwn(GtidSet excluded, int transactionCount) throws Exception {
    try (EventStream dump = new BinlogDump(new MysqlSession(mysql), excluded)) {
      return readTransactions(dump, transactionCount);
    }
  }

  private static List<String> readTransactions(EventStream stream, int transactionCount)
      throws IOException, UnfollowableException {
    List<String> events = new ArrayList<>();
    for (int count = 0; count < transactionCount; ) {
      if (stream.readEvent() && stream.getEvent().getType() != EventTypes.PREVIOUS_GTIDS) {
        events.add(describeEvent(stream));
        count += stream.getEvent().getType() == EventTypes.XID ? 1 : 0;
      }
    }
    return events;
  }

  private static String describeEvent(EventStream stream) throws IOException {
    BinlogEvent event = stream.getEvent();
    CRC32 checksum = new CRC32();
    checksum.update(event.copyHead());
    checksum.update(event.openRemainder().readAllBytes());
    return event.getEndOffset() + " " + event.getBodyLength() + " " + checksum.getValue();
  }
}
