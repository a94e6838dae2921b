package io.schemalog.protocol.stream;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.TaggedCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the Kafka connector asks of a shard's leader, beside its subscriptions. */
public sealed interface ConnectorRequest {
  Codec<ConnectorRequest> CODEC =
      TaggedCodec.builder(ConnectorRequest.class)
          .add(1, ReadRegistry.class, ReadRegistry::encode, ReadRegistry::decode)
          .add(2, WriteRegistry.class, WriteRegistry::encode, WriteRegistry::decode)
          .add(3, DescribeReader.class, DescribeReader::encode, DescribeReader::decode)
          .add(4, ListVersions.class, ListVersions::encode, ListVersions::decode)
          .add(5, LocateCreation.class, LocateCreation::encode, LocateCreation::decode)
          .build();

  /** A request for a registry: a named set of records in the shard's replicated state. */
  sealed interface RegistryRequest extends ConnectorRequest {
    String registry();
  }

  /**
   * Gets a {@link ConnectorResponse.RegistryPage} of the records that were written after {@code
   * afterVersion}, and whose keys follow {@code afterKey}.
   */
  record ReadRegistry(String registry, long afterVersion, String afterKey)
      implements RegistryRequest {
    private void encode(ByteWriter writer) {
      writer.writeString(registry);
      writer.writeVarLong(afterVersion);
      writer.writeString(afterKey);
    }

    private static ReadRegistry decode(ByteReader reader) {
      return new ReadRegistry(reader.readString(), reader.readVarLong(), reader.readString());
    }
  }

  /**
   * Makes all {@code updates} if the registry has {@code expectedVersion}, which is 0 before its
   * first write. Gets {@link ConnectorResponse.Written} or {@link ConnectorResponse.Conflict}.
   *
   * @param writeId random; a repetition of the registry's latest write succeeds without an effect
   * @param deletesIfEmpty whether a registry that is left without records returns to version 0
   */
  record WriteRegistry(
      String registry,
      long expectedVersion,
      long writeId,
      List<RegistryEntry> updates,
      boolean deletesIfEmpty)
      implements RegistryRequest {
    private void encode(ByteWriter writer) {
      writer.writeString(registry);
      writer.writeVarLong(expectedVersion);
      writer.writeLong(writeId);
      writer.writeList(updates, RegistryEntry::encode);
      writer.writeBoolean(deletesIfEmpty);
    }

    private static WriteRegistry decode(ByteReader reader) {
      return new WriteRegistry(
          reader.readString(),
          reader.readVarLong(),
          reader.readLong(),
          reader.readList(RegistryEntry::decode),
          reader.readBoolean());
    }
  }

  /**
   * Gets the {@link ConnectorResponse.ReaderDescription} of the reader {@code name}, which has
   * consumed the log through {@code index}.
   *
   * @param startMillis the time from which it has read the log, or null if it began with a snapshot
   */
  record DescribeReader(String name, long index, @Nullable Long startMillis)
      implements ConnectorRequest {
    private void encode(ByteWriter writer) {
      writer.writeString(name);
      writer.writeVarLong(index);
      writer.writeNullable(startMillis, (millis, output) -> output.writeLong(millis));
    }

    private static DescribeReader decode(ByteReader reader) {
      return new DescribeReader(
          reader.readString(), reader.readVarLong(), reader.readNullable(ByteReader::readLong));
    }
  }

  /**
   * Gets a {@link ConnectorResponse.VersionPage} of the names after {@code afterTable} that {@code
   * filter} selects, with their definitions from {@code startIndex} through {@code endIndex}.
   */
  record ListVersions(TableFilter filter, long startIndex, long endIndex, String afterTable)
      implements ConnectorRequest {
    private void encode(ByteWriter writer) {
      filter.encode(writer);
      writer.writeVarLong(startIndex);
      writer.writeVarLong(endIndex);
      writer.writeString(afterTable);
    }

    private static ListVersions decode(ByteReader reader) {
      return new ListVersions(
          TableFilter.decode(reader),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readString());
    }
  }

  /** Gets the last {@link ConnectorResponse.Creation} of {@code table} before {@code index}. */
  record LocateCreation(String table, long index) implements ConnectorRequest {
    private void encode(ByteWriter writer) {
      writer.writeString(table);
      writer.writeVarLong(index);
    }

    private static LocateCreation decode(ByteReader reader) {
      return new LocateCreation(reader.readString(), reader.readVarLong());
    }
  }
}
