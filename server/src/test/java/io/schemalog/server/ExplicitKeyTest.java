package io.schemalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemalog.agent.state.CheckpointWriter;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.catalog.row.ShardHash;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.RowImages;
import io.schemalog.protocol.control.ChangeOutcome;
import io.schemalog.protocol.query.QueryResponse;
import io.schemalog.protocol.query.ShardKeyLimits;
import io.schemalog.server.storage.RowStore;
import io.schemalog.server.storage.StoredTable;
import io.schemalog.server.storage.TableView;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Explicit values of an AUTO_INCREMENT column that does not choose the row's shard. */
class ExplicitKeyTest {
  private static final int SHARD_COUNT = 2;
  private static final long CUSTOMER = findValue(0, 1);

  private final ServerFixture server =
      new ServerFixture() {
        @Override
        int getShardCount() {
          return SHARD_COUNT;
        }
      };
  private final RouterFixture router = new RouterFixture(server);

  @BeforeEach
  void createTable() {
    server.log.becomePrimary();
    server.applyDdl(
        "CREATE TABLE purchase (customer INT, id BIGINT AUTO_INCREMENT, line INT DEFAULT 0, PRIMARY KEY (customer, id, line), KEY (id)) AUTO_INCREMENT = 100");
  }

  @Test
  void refusesOnlyValuesThatAnotherShardCanGenerate() {
    assertThat(router.call(createInsert(findValue(1, 50))))
        .isInstanceOfSatisfying(
            QueryResponse.UnconfirmedKeys.class,
            response ->
                assertThat(response.highestKeys().valuesByShard())
                    .isEqualTo(Map.of(1, findValue(1, 50))));
    router.reservedKeys = new ShardKeyLimits(Map.of(1, 1000L));
    router.write(createInsert(findValue(1, 50)), createInsert(findValue(0, 500)));
    router.write(createInsert(findValue(1, -50)));

    assertRefused(createInsert(findValue(1, 100)));
    assertRefused("UPDATE purchase SET id = %d WHERE id < 0".formatted(findValue(1, 100)));
    assertThat(router.queryRows("SELECT id FROM purchase")).hasSize(3);

    server.applyDdl("ALTER TABLE purchase AUTO_INCREMENT = " + findValue(1, 200));
    router.write(createInsert(findValue(1, 100)));
    assertRefused(createInsert(findValue(1, 200)));
  }

  @Test
  void truncateKeepsTheValuesThatOtherShardsMayStore() {
    server.applyDdl(
        "CREATE TABLE invoice (id BIGINT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 100");
    router.write(createInsert(findValue(0, 500)));

    server.applyDdl("TRUNCATE purchase");
    server.applyDdl("TRUNCATE invoice");
    router.write(createInsert(0));

    assertThat(router.queryRows("SELECT id FROM purchase"))
        .containsExactly(String.valueOf(findValue(0, 100)));
    assertThat(server.context.rows().findTable("invoice").getHighestAutoIncrement()).isZero();
  }

  @Test
  void storedValueOfAnEarlierReleaseCanBeKept() {
    StoredTable table = server.context.rows().findTable("purchase");
    Object[] values = {CUSTOMER, findValue(1, 100), 0L};
    table.applyChange(
        new RowImages(
            null, RowCodec.encode(table.getVersion().definition().columnTypes(), values)));

    router.write(createInsert(findValue(1, 100)) + " ON DUPLICATE KEY UPDATE line = 1");

    assertThat(router.queryRows("SELECT line FROM purchase")).containsExactly("1");
  }

  @Test
  void checkpointKeepsTheStartApartFromTheCounter() throws IOException {
    router.write(createInsert(findValue(0, 500)));
    server.applyDdl("CREATE TABLE plain LIKE purchase");
    router.write(createInsert(findValue(0, 500)).replace("purchase", "plain"), "DELETE FROM plain");

    RowStore rows =
        ServerFixture.restoreReplica(server.writeCheckpoint(), server.state.getAppliedPosition())
            .context
            .rows();

    assertThat(
            Stream.of("purchase", "plain")
                .map(name -> rows.findTable(name).getView(rows.getCurrentView())))
        .allMatch(view -> view.highestAutoIncrement() == findValue(0, 500))
        .extracting(TableView::reservedAutoIncrement)
        .containsExactly(99L, 0L);
  }

  @Test
  void optionCannotBeLoweredBelowValuesThatOtherShardsMayStore() {
    router.write(
        createInsert(findValue(0, 300)),
        createInsert(findValue(0, 500)),
        "DELETE FROM purchase WHERE id >= 500");

    assertThat(server.applyDdl("ALTER TABLE purchase AUTO_INCREMENT = 99"))
        .isInstanceOf(ChangeOutcome.Rejected.class);
    server.applyDdl("ALTER TABLE purchase AUTO_INCREMENT = 100");
    assertThat(server.context.rows().findTable("purchase").getHighestAutoIncrement())
        .isEqualTo(findValue(0, 300));
  }

  @Test
  void loweredCounterStaysAboveStoredAndUncommittedRows() {
    server.applyDdl(
        "CREATE TABLE invoice (id BIGINT AUTO_INCREMENT PRIMARY KEY) AUTO_INCREMENT = 9000");
    StoredTable table = server.context.rows().findTable("invoice");
    router.write("INSERT INTO invoice VALUES (%d)".formatted(findValue(0, 10)));
    router.begin().write("INSERT INTO invoice VALUES (%d)".formatted(findValue(0, 50)));

    server.applyDdl("ALTER TABLE invoice AUTO_INCREMENT = 100");
    assertThat(table.getHighestAutoIncrement()).isEqualTo(99);
    server.applyDdl("ALTER TABLE invoice AUTO_INCREMENT = 1");
    assertThat(table.getHighestAutoIncrement()).isEqualTo(findValue(0, 50));
    router.rollBack();
    server.applyDdl("ALTER TABLE invoice AUTO_INCREMENT = 1");
    assertThat(table.getHighestAutoIncrement()).isEqualTo(findValue(0, 10));
  }

  @Test
  void counterOfAnEarlierReleaseStandsInForTheOption() throws IOException {
    ByteArrayOutputStream checkpoint = new ByteArrayOutputStream();
    CheckpointWriter.capture(
            server.state,
            writer -> {
              ByteWriter block = new ByteWriter();
              block.writeString("purchase");
              block.writeVarLong(120);
              writer.writeBlock(block);
            })
        .writeTo(checkpoint);

    RowStore rows =
        ServerFixture.restoreReplica(checkpoint.toByteArray(), server.state.getAppliedPosition())
            .context
            .rows();

    assertThat(rows.findTable("purchase").getSharedAutoIncrement()).isEqualTo(120);
  }

  private void assertRefused(String sql) {
    assertThat(router.call(sql))
        .isInstanceOfSatisfying(
            QueryResponse.Failed.class,
            failed -> assertThat(failed.error().error()).isEqualTo(SqlError.NOT_SUPPORTED));
  }

  private static String createInsert(long id) {
    return "INSERT INTO purchase (customer, id) VALUES (%d, %d)".formatted(CUSTOMER, id);
  }

  /** Returns the least value from {@code minimum} on that hashes to {@code shard}. */
  private static long findValue(int shard, long minimum) {
    return LongStream.iterate(minimum, value -> value + 1)
        .filter(value -> ShardHash.computeShard(value, ColumnType.BIGINT, SHARD_COUNT) == shard)
        .findFirst()
        .orElseThrow();
  }
}
