package io.schemalog.catalog.history;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * MySQL's {@code SHOW CREATE TABLE} of the tables of one rollout statement on one shard. The shard
 * keeps it in a system record until the rollout is released. All maps are by table name.
 *
 * @param versionIndexes the recorded version that each of the {@code before} texts belongs to
 * @param after empty if the leader or MySQL failed directly after the statement
 */
public record StatementTexts(
    String sql,
    Map<String, Long> versionIndexes,
    Map<String, String> before,
    Map<String, String> after) {
  public static final String KEY_PREFIX = "text/";

  private static final int FORMAT_VERSION = 1;

  /** The key of a statement's record is this prefix and its change id. */
  public static String getKeyPrefix(String rolloutId) {
    return KEY_PREFIX + rolloutId + "/";
  }

  public static String parseRolloutId(String key) {
    return key.substring(KEY_PREFIX.length(), key.indexOf('/', KEY_PREFIX.length()));
  }

  public StatementTexts withAfter(Map<String, String> texts) {
    return new StatementTexts(sql, versionIndexes, before, texts);
  }

  public byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarInt(FORMAT_VERSION);
    writer.writeString(sql);
    writer.writeMap(versionIndexes, (index, _) -> writer.writeVarLong(index));
    writer.writeMap(before, (text, _) -> writer.writeString(text));
    writer.writeMap(after, (text, _) -> writer.writeString(text));
    return readFully(new DeflaterInputStream(new ByteArrayInputStream(writer.toByteArray())));
  }

  public static StatementTexts fromBytes(byte[] bytes) {
    ByteReader reader =
        new ByteReader(readFully(new InflaterInputStream(new ByteArrayInputStream(bytes))));
    int version = reader.readVarInt();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException("a statement's texts have format version " + version);
    }
    return new StatementTexts(
        reader.readString(),
        reader.readMap(ByteReader::readVarLong),
        reader.readMap(ByteReader::readString),
        reader.readMap(ByteReader::readString));
  }

  private static byte[] readFully(InputStream input) {
    try (input) {
      return input.readAllBytes();
    } catch (IOException failure) {
      throw new MalformedDataException("a statement's texts are corrupt: " + failure.getMessage());
    }
  }
}
