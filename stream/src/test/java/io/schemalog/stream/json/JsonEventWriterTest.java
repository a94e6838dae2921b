package io.schemalog.stream.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.IndexDefinition;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Row;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class JsonEventWriterTest {
  private static final LogPosition POSITION = new LogPosition(17, 3, 902);
  private static final TableDefinition INVOICE =
      TableDefinition.of(
          List.of(
              Column.of(2, "to\"tal", ColumnType.decimal(8, 2), true),
              Column.of(1, "id", ColumnType.INT, false)),
          List.of(IndexDefinition.primaryKey(1)));

  @Test
  void writesTheDocumentedEnvelope() throws IOException {
    Row before = new Row(INVOICE, RowCodec.encode(INVOICE.columnTypes(), new Object[] {null, 7L}));
    Row after =
        new Row(
            INVOICE,
            RowCodec.encode(INVOICE.columnTypes(), new Object[] {new BigDecimal("-0.90"), 7L}));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new JsonEventWriter(output)
        .write(
            List.of(
                new ChangeEvent.SnapshotCompleted(POSITION),
                new ChangeEvent.RowChanged(
                    POSITION,
                    2,
                    true,
                    1000,
                    "façture",
                    ChangeEvent.Operation.UPDATE,
                    before,
                    after)));

    assertThat(output.toString(UTF_8).replaceFirst("\"ts_ms\":\\d+", "\"ts_ms\":0"))
        .isEqualTo(
            """
            {"snapshot":"completed","source":{"db":"orders","shard":17,"position":"17:3:902"}}
            {"before":{"to\\"tal":null,"id":7},"after":{"to\\"tal":"-0.90","id":7},"op":"u","ts_ms":0,\
            "key":{"id":7},"transaction":{"id":"17:3:902","last":true},"source":{"db":"orders",\
            "table":"façture","shard":17,"position":"17:3:902","row":2,"fingerprint":"%s","ts_ms":1000}}
            """
                .formatted(INVOICE.fingerprint()));
  }

  @Test
  void escapesTheSurrogatesThatMysqlTextCanHold() throws IOException {
    TableDefinition table =
        TableDefinition.of(List.of(Column.of(1, "v", ColumnType.varchar(9), true)), List.of());
    Row row = new Row(table, HexFormat.of().parseHex("0beda0bd41ed959cedb880"));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new JsonEventWriter(output)
        .write(
            List.of(
                new ChangeEvent.RowChanged(
                    POSITION, 0, true, 0, "t", ChangeEvent.Operation.INSERT, null, row)));

    assertThat(output.toString(UTF_8)).contains("{\"v\":\"\\ud83dA한\\ude00\"}");
  }

  @Test
  void writesNothingAfterAnIncompleteWrite() {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    JsonEventWriter writer = new JsonEventWriter(output);
    List<ChangeEvent> events = List.of(new ChangeEvent.SnapshotCompleted(POSITION));
    Runnable failingListener =
        () -> {
          throw new IllegalStateException();
        };
    assertThatThrownBy(() -> writer.write(events, failingListener))
        .isInstanceOf(IllegalStateException.class);

    assertThatThrownBy(() -> writer.write(events)).isInstanceOf(IOException.class);
    assertThat(output.size()).isZero();
  }

  @Property
  void anAfterImageIsTheSameWithAndWithoutABeforeImage(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    TableDefinition wide =
        TableDefinition.of(
            IntStream.rangeClosed(1, 1 + random.nextInt(8))
                .mapToObj(id -> Column.of(id, "c" + id, ColumnType.varchar(200), true))
                .toList(),
            List.of());
    Row before = createRow(wide, random);
    Row after = createRow(wide, random);

    assertThat(formatAfterImage(before, after)).isEqualTo(formatAfterImage(null, after));
  }

  private static Row createRow(TableDefinition definition, Random random) {
    Object[] choices = {null, "", "a", "a", "a", "ab", "\2a", "x".repeat(130)};
    Object[] values =
        definition.columns().stream().map(_ -> choices[random.nextInt(choices.length)]).toArray();
    return new Row(definition, RowCodec.encode(definition.columnTypes(), values));
  }

  private static String formatAfterImage(Row before, Row after) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    new JsonEventWriter(output)
        .write(
            List.of(
                new ChangeEvent.RowChanged(
                    POSITION, 0, true, 0, "t", ChangeEvent.Operation.UPDATE, before, after)));
    String line = output.toString(UTF_8);
    return line.substring(line.indexOf("\"after\""), line.indexOf("\"op\""));
  }

  @Property
  void anyTextSurvivesAnIndependentParser(@ForAll String text) throws IOException {
    String quoted = JsonText.quote(text);
    try (JsonParser parser = new JsonFactory().createParser(quoted)) {
      assertThat(parser.nextTextValue()).isEqualTo(text);
    }
    assertThat(quoted).doesNotContain("\n");
  }
}
