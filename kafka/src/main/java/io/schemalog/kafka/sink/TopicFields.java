package io.schemalog.kafka.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.catalog.TypeKind;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The {@link SinkField}s of one table's topic. Immutable, and each method that returns a changed
 * copy is idempotent.
 *
 * @param fields by folded name
 * @param formerTypes those of the dropped columns in offsets of release 0.4.1
 */
public record TopicFields(Map<String, SinkField> fields, List<FormerType> formerTypes) {
  static final TopicFields EMPTY = new TopicFields(Map.of(), List.of());

  private static final int FORMAT_VERSION = 1;
  private static final int DIGEST_LENGTH = 12;

  /** {@code columnDigest} is a result of {@link #digestColumn}. */
  public record FormerType(String columnDigest, TypeKind.Family family, int scale) {
    private void encode(ByteWriter writer) {
      writer.writeString(columnDigest);
      writer.writeString(family.name());
      writer.writeVarInt(scale);
    }

    private static FormerType decode(ByteReader reader) {
      return new FormerType(
          reader.readString(), TypeKind.Family.valueOf(reader.readString()), reader.readVarInt());
    }
  }

  /** Returns the digest by which an offset of release 0.4.1 names {@code text}. */
  public static String computeDigest(String text) {
    return Fingerprint.digest(text.getBytes(UTF_8)).toString().substring(0, DIGEST_LENGTH);
  }

  public static String digestColumn(Column column) {
    return computeDigest("\0" + SinkColumns.foldName(column));
  }

  /** Returns whether sinks can have filled the column with the folded {@code name} in two ways. */
  public boolean hasMixedFill(String name) {
    return fields.getOrDefault(name, SinkField.UNSENT).hasMixedFill();
  }

  /** Returns these fields if records of {@code definitions}, oldest first, may have been sent. */
  public TopicFields withFormerRecords(List<TableDefinition> definitions) {
    Map<String, SinkField> updated = new HashMap<>(fields);
    for (TableDefinition definition : definitions) {
      for (Column column : definition.columns()) {
        String name = SinkColumns.foldName(column);
        SinkField field = updated.getOrDefault(name, SinkField.UNSENT);
        updated.put(name, field.withFormerRecord(column, isInKey(definition, column)));
      }
    }
    return new TopicFields(updated, formerTypes);
  }

  public TopicFields withFormerLimit(String name, TextLimit limit) {
    return withField(name, fields.getOrDefault(name, SinkField.UNSENT).withLimit(limit));
  }

  public TopicFields withFormerType(FormerType type) {
    if (formerTypes.contains(type)) {
      return this;
    }
    List<FormerType> updated = new ArrayList<>(formerTypes);
    updated.add(type);
    return new TopicFields(fields, updated);
  }

  /**
   * Returns these fields once records of {@code definition} may be sent.
   *
   * @throws SinkException if a sink could alter a value, unless {@code isAccepted}
   */
  TopicFields withRecords(String table, TableDefinition definition, boolean isAccepted) {
    Map<String, SinkField> updated = new HashMap<>(fields);
    for (Column column : definition.columns()) {
      boolean isInKey = isInKey(definition, column);
      SinkField field = getField(table, column, isAccepted);
      if (field.findRecordColumn(column, isInKey) == null) {
        requireAcceptance(table, column, String.valueOf(field.type()), isAccepted);
        // A shard that has yet to run the accepted statement must not undo its acceptance.
        if (column.type().equals(field.replacedType())) {
          updated.put(SinkColumns.foldName(column), field.withFill(column));
          continue;
        }
        field = field.withAcceptedType(column.type());
      } else if (isAccepted) {
        field = field.withAcceptedLength(column.type());
      }
      Column sent = Objects.requireNonNull(field.findRecordColumn(column, isInKey));
      updated.put(SinkColumns.foldName(column), field.withRecord(sent, isInKey));
    }
    return new TopicFields(updated, formerTypes);
  }

  /**
   * Returns these fields once a statement has given {@code column} its type.
   *
   * @param reliesOnFill whether the shard leaves it to sinks to fill its rows' new column
   * @throws SinkException if a sink could alter a value, unless {@code isAccepted}
   */
  TopicFields withStatement(
      String table, Column column, boolean isInKey, boolean reliesOnFill, boolean isAccepted) {
    SinkField field = getField(table, column, isAccepted);
    if (field.type() != null && isAccepted) {
      field = field.withAcceptedType(column.type());
    }
    Column sent = field.findRecordColumn(column, isInKey);
    if (sent == null) {
      throw createConflict(table, column, String.valueOf(field.type()));
    } else if (reliesOnFill) {
      field = field.withFill(column).withFill(sent);
    }
    return field.equals(SinkField.UNSENT) ? this : withField(SinkColumns.foldName(column), field);
  }

  /** Returns the layout of the records that {@link #withRecords} has registered. */
  RecordLayout createLayout(TableDefinition definition) {
    List<Column> columns = new ArrayList<>();
    List<RecordLayout.LimitedColumn> limited = new ArrayList<>();
    for (Column column : definition.columns()) {
      SinkField field = fields.getOrDefault(SinkColumns.foldName(column), SinkField.UNSENT);
      field.limits().stream()
          .filter(limit -> !limit.holdsType(column.type()))
          .forEach(limit -> limited.add(new RecordLayout.LimitedColumn(columns.size(), limit)));
      columns.add(
          Objects.requireNonNullElse(
              field.findRecordColumn(column, isInKey(definition, column)), column));
    }
    return new RecordLayout(definition, columns, limited);
  }

  byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeMap(fields, SinkField::encode);
    writer.writeList(formerTypes, FormerType::encode);
    return writer.toByteArray();
  }

  static TopicFields parse(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException("the field registry has the unknown format " + version);
    }
    return new TopicFields(reader.readMap(SinkField::decode), reader.readList(FormerType::decode));
  }

  static boolean isInKey(TableDefinition definition, Column column) {
    return definition.primaryKeyOrdinals().contains(definition.findOrdinalById(column.id()));
  }

  private SinkField getField(String table, Column column, boolean isAccepted) {
    SinkField field = fields.getOrDefault(SinkColumns.foldName(column), SinkField.UNSENT);
    if (field.type() != null) {
      return field;
    }
    for (FormerType former : formerTypes) {
      if (former.columnDigest().equals(digestColumn(column))) {
        if (SinkColumns.roundsValues(former.family(), former.scale(), column.type())) {
          requireAcceptance(table, column, former.family().name(), isAccepted);
        }
        field = field.withFill(SinkField.MIXED_FILL);
      }
    }
    return field;
  }

  private TopicFields withField(String name, SinkField field) {
    Map<String, SinkField> updated = new HashMap<>(fields);
    updated.put(name, field);
    return new TopicFields(updated, formerTypes);
  }

  private static void requireAcceptance(
      String table, Column column, String sinkType, boolean isAccepted) {
    if (!isAccepted) {
      throw createConflict(table, column, sinkType);
    }
  }

  private static SinkException createConflict(String table, Column column, String sinkType) {
    return new SinkException(
        ("Column %s of table %s is a %s, but sinks can have created it as a %s, so they could round values or replace labels."
                + " Give the sinks a column that holds the values of all shards, and restart the task with the table in accept.type.changes.")
            .formatted(column.name(), table, column.type().toSql(), sinkType));
  }
}
