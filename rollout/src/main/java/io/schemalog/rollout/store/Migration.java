package io.schemalog.rollout.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.admin.RolloutException;
import io.schemalog.protocol.control.RecordUpdate;
import io.schemalog.protocol.control.SystemRecord;
import java.util.List;
import java.util.UUID;

/**
 * The name that a user has given to a change. Its record points to the latest rollout of that name,
 * and outlives that rollout's other records if the change is then in effect.
 *
 * @param digest of the statements and the shards
 */
public record Migration(String name, String digest) {
  static final String KEY_PREFIX = "rollout/name/";

  /** A name's record. */
  public record Stored(String key, String rolloutId, String digest) {
    static Stored decode(SystemRecord record) {
      ByteReader reader = new ByteReader(record.value());
      return new Stored(record.key(), reader.readString(), reader.readString());
    }
  }

  /** The digest ignores line endings, which version control may convert. */
  public static Migration create(String name, List<String> statements, List<Integer> shards) {
    if (!name.matches("[\\w.-]{1,128}") || isRolloutId(name)) {
      throw new RolloutException(
          "--name must be 1 to 128 letters, digits, dots, underscores or hyphens, and not a rollout id such as r42: '"
              + name
              + "'");
    }
    String content =
        shards.stream().sorted().toList() + String.join("\0", statements).replace("\r\n", "\n");
    return new Migration(name, UUID.nameUUIDFromBytes(content.getBytes(UTF_8)).toString());
  }

  public static boolean isRolloutId(String text) {
    return text.matches("r\\d+");
  }

  static String getKey(String name) {
    return KEY_PREFIX + name + "/";
  }

  RecordUpdate createUpdate(String rolloutId) {
    ByteWriter writer = new ByteWriter();
    writer.writeString(rolloutId);
    writer.writeString(digest);
    return new RecordUpdate(getKey(name), writer.toByteArray());
  }
}
