package io.schemalog.protocol.stream;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.TaggedCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a {@link ConnectorRequest}. */
public sealed interface ConnectorResponse {
  /** A page ends with the element that takes it beyond this size. */
  int PAGE_BYTES = 128 << 10;

  Codec<ConnectorResponse> CODEC =
      TaggedCodec.builder(ConnectorResponse.class)
          .add(1, RegistryPage.class, RegistryPage::encode, RegistryPage::decode)
          .add(
              2,
              Written.class,
              (response, writer) -> writer.writeVarLong(response.version()),
              reader -> new Written(reader.readVarLong()))
          .add(3, Conflict.class, (_, _) -> {}, _ -> new Conflict())
          .add(
              4,
              Refused.class,
              (response, writer) -> writer.writeString(response.reason()),
              reader -> new Refused(reader.readString()))
          .add(5, ReaderDescription.class, ReaderDescription::encode, ReaderDescription::decode)
          .add(6, VersionPage.class, VersionPage::encode, VersionPage::decode)
          .add(
              7,
              Creation.class,
              (response, writer) -> writer.writeNullable(response.previous(), LogPosition::encode),
              reader -> new Creation(reader.readNullable(LogPosition::decode)))
          .build();

  /** Records in key order, of a registry that now has {@code version}. */
  record RegistryPage(long version, List<RegistryEntry> records, boolean isLast)
      implements ConnectorResponse {
    private void encode(ByteWriter writer) {
      writer.writeVarLong(version);
      writer.writeList(records, RegistryEntry::encode);
      writer.writeBoolean(isLast);
    }

    private static RegistryPage decode(ByteReader reader) {
      return new RegistryPage(
          reader.readVarLong(), reader.readList(RegistryEntry::decode), reader.readBoolean());
    }
  }

  /** The write is committed, and has given the registry {@code version}. */
  record Written(long version) implements ConnectorResponse {}

  /** The registry has another version than the expected one. */
  record Conflict() implements ConnectorResponse {}

  /** The request is invalid or exceeds a limit, so repeating it is useless. */
  record Refused(String reason) implements ConnectorResponse {}

  /**
   * Answers {@link ConnectorRequest.DescribeReader}.
   *
   * @param filter that of the reader's stored record, or null without one
   * @param startIndex the reader has consumed no schema change at or before it
   * @param aliasedTables the tables in which a column has two names at the request's index
   * @param aliasedKeyTables those in which it is a column of the primary key
   */
  record ReaderDescription(
      @Nullable TableFilter filter,
      long startIndex,
      List<String> aliasedTables,
      List<String> aliasedKeyTables)
      implements ConnectorResponse {
    private void encode(ByteWriter writer) {
      writer.writeNullable(filter, TableFilter::encode);
      writer.writeVarLong(startIndex);
      writer.writeStrings(aliasedTables);
      writer.writeStrings(aliasedKeyTables);
    }

    private static ReaderDescription decode(ByteReader reader) {
      return new ReaderDescription(
          reader.readNullable(TableFilter::decode),
          reader.readVarLong(),
          reader.readStrings(),
          reader.readStrings());
    }
  }

  /**
   * The definitions that the name {@code table} has had, oldest first. Never empty.
   *
   * @param exists whether the last one is current
   */
  record TableVersions(String table, List<TableDefinition> definitions, boolean exists) {
    public void encode(ByteWriter writer) {
      writer.writeString(table);
      writer.writeList(definitions, TableDefinition::encode);
      writer.writeBoolean(exists);
    }

    private static TableVersions decode(ByteReader reader) {
      return new TableVersions(
          reader.readString(), reader.readList(TableDefinition::decode), reader.readBoolean());
    }
  }

  /** Answers {@link ConnectorRequest.ListVersions}, in the order of the names. */
  record VersionPage(List<TableVersions> tables, boolean isLast) implements ConnectorResponse {
    private void encode(ByteWriter writer) {
      writer.writeList(tables, TableVersions::encode);
      writer.writeBoolean(isLast);
    }

    private static VersionPage decode(ByteReader reader) {
      return new VersionPage(reader.readList(TableVersions::decode), reader.readBoolean());
    }
  }

  /**
   * Answers {@link ConnectorRequest.LocateCreation}.
   *
   * @param previous the position before the statement that added the name, or null if it is pruned
   */
  record Creation(@Nullable LogPosition previous) implements ConnectorResponse {}
}
