package io.schemalog.binlog.copy;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.List;

/**
 * A rollout's online copy, as the shard's log has it before MySQL has any of its tables. Whatever
 * no such record names is dropped.
 *
 * @param token that of its {@link ShadowTable}
 * @param inputHash covers the statement, its settings and the table's version
 * @param cause why MySQL would block writes
 * @param tables the table's names before and after the statement
 */
public record CopyRecord(
    String changeId, String token, String inputHash, String cause, List<String> tables) {
  /** The key of a record is this prefix and its rollout's id. */
  public static final String KEY_PREFIX = "copy/";

  private static final int FORMAT_VERSION = 1;

  public byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarInt(FORMAT_VERSION);
    List.of(changeId, token, inputHash, cause).forEach(writer::writeString);
    writer.writeStrings(tables);
    return writer.toByteArray();
  }

  public static CopyRecord fromBytes(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int version = reader.readVarInt();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException("the record of a copy has format version " + version);
    }
    return new CopyRecord(
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readStrings());
  }

  boolean ownsTable(String name) {
    return tables.contains(name) || name.endsWith("_" + token);
  }
}
