package io.schemalog.stream.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.List;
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

  @Property
  void anyTextSurvivesAnIndependentParser(@ForAll String text) throws IOException {
    String quoted = JsonText.quote(text);
    try (JsonParser parser = new JsonFactory().createParser(quoted)) {
      assertThat(parser.nextTextValue()).isEqualTo(text);
    }
    assertThat(quoted).doesNotContain("\n");
  }
}
