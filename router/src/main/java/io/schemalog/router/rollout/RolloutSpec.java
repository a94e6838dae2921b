package io.schemalog.router.rollout;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.time.Duration;
import java.util.List;

/**
 * What a rollout does. Stored once and never changed.
 *
 * @param tables every table name that its statements touch
 * @param pauseAfter the number of canary shards, or 0
 */
record RolloutSpec(
    Origin origin,
    List<Script> scripts,
    List<String> tables,
    Duration duration,
    int pauseAfter,
    boolean allowBreaking) {
  /** Who started the rollout. */
  enum Origin {
    COMMAND,
    /** A client's DDL statement, which first validates the rows of every shard. */
    SESSION,
    /** A revert, which does not queue. */
    REVERT
  }

  /** One DDL statement; {@code line} is 0 unless it comes from a script of several. */
  record Statement(int line, String sql) {}

  /** The statements for some shards. Only a revert has different ones for different shards. */
  record Script(List<Integer> shards, List<Statement> statements) {
    private void encode(ByteWriter writer) {
      writer.writeList(shards, (shard, output) -> output.writeVarInt(shard));
      writer.writeList(
          statements,
          (statement, output) -> {
            output.writeVarInt(statement.line());
            output.writeString(statement.sql());
          });
    }

    private static Script decode(ByteReader reader) {
      return new Script(
          reader.readList(ByteReader::readVarInt),
          reader.readList(input -> new Statement(input.readVarInt(), input.readString())));
    }
  }

  void encode(ByteWriter writer) {
    writer.writeString(origin.name());
    writer.writeList(scripts, Script::encode);
    writer.writeStrings(tables);
    writer.writeVarLong(duration.toMillis());
    writer.writeVarInt(pauseAfter);
    writer.writeBoolean(allowBreaking);
  }

  static RolloutSpec decode(ByteReader reader) {
    return new RolloutSpec(
        Origin.valueOf(reader.readString()),
        reader.readList(Script::decode),
        reader.readStrings(),
        Duration.ofMillis(reader.readVarLong()),
        reader.readVarInt(),
        reader.readBoolean());
  }
}
