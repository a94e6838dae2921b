package io.schemalog.router.session.local;

import io.schemalog.catalog.ColumnType;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TypeKind;
import io.schemalog.catalog.row.RowCodec;
import io.schemalog.codec.ByteWriter;
import io.schemalog.mysql.server.ClientConnection;
import io.schemalog.mysql.server.ResultField;
import io.schemalog.mysql.server.ResultLayout;
import io.schemalog.mysql.server.ResultTable;
import io.schemalog.router.metadata.MetadataResult;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A result that the router computes itself. Each column takes its type from its values. */
public final class LocalResult {
  private static final int TEXT_LENGTH = 16_383;

  private final List<String> labels;
  private final List<@Nullable Object[]> rows = new ArrayList<>();

  public LocalResult(List<String> labels) {
    this.labels = labels;
  }

  public LocalResult addRow(@Nullable Object... values) {
    rows.add(values);
    return this;
  }

  public ResultLayout createLayout() {
    return new ResultLayout(listFields());
  }

  public MetadataResult encode() {
    List<ResultField> fields = listFields();
    List<ColumnType> types = fields.stream().map(ResultField::type).toList();
    ByteWriter encoded = new ByteWriter();
    for (@Nullable Object[] row : rows) {
      encoded.writeBytes(RowCodec.encode(types, row));
    }
    return new MetadataResult(fields, rows.size(), encoded.toByteArray());
  }

  public void sendTo(ClientConnection connection) {
    MetadataResult result = encode();
    connection.sendRows(
        new ResultLayout(result.fields()), ResultTable.NONE, rows.size(), result.rows());
  }

  private List<ResultField> listFields() {
    List<ResultField> fields = new ArrayList<>();
    for (String label : labels) {
      fields.add(
          ResultField.of(label, inferType(rows.isEmpty() ? null : rows.getFirst()[fields.size()])));
    }
    return fields;
  }

  private static ColumnType inferType(@Nullable Object value) {
    return switch (value) {
      case Long _ -> ColumnType.BIGINT;
      case Float _ -> ColumnType.of(TypeKind.FLOAT);
      case Double _ -> ColumnType.DOUBLE;
      case BigDecimal number when number.scale() > ColumnType.MAX_SCALE ->
          throw new SqlException(
              SqlError.SCALE_TOO_BIG,
              "A decimal can have " + ColumnType.MAX_SCALE + " fractional digits");
      case BigDecimal number ->
          ColumnType.decimal(ColumnType.MAX_DECIMAL_PRECISION, Math.max(number.scale(), 0));
      case byte[] _ -> ColumnType.of(TypeKind.LONGBLOB);
      case LocalDate _ -> ColumnType.of(TypeKind.DATE);
      case Duration time -> ColumnType.of(TypeKind.TIME, 0, time.toNanosPart() == 0 ? 0 : 6);
      case LocalDateTime time ->
          ColumnType.of(TypeKind.DATETIME, 0, time.get(ChronoField.MICRO_OF_SECOND) == 0 ? 0 : 6);
      case null, default -> ColumnType.varchar(TEXT_LENGTH);
    };
  }
}
