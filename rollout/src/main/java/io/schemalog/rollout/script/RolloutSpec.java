package io.schemalog.rollout.script;

import io.schemalog.catalog.Collation;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.admin.RolloutPace;
import io.schemalog.protocol.admin.UsageRequirement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a rollout does. Stored once and never changed.
 *
 * @param tables every table name that its statements touch
 * @param pace the pace at its start, which {@code resume} can override
 * @param pauseAfter the number of canary shards, or 0
 * @param defaultCollation the collation of a new table that declares none, unless {@code settings}
 *     has one
 * @param revertedId the rollout that it undoes. Such a revert has shards, but no statements.
 * @param revertedEpoch the epoch of that rollout in which the revert was checked
 * @param usageRequirement what {@code resume} must check again; {@code SpecFormat} stores it
 */
public record RolloutSpec(
    Origin origin,
    List<Script> scripts,
    List<String> tables,
    RolloutPace pace,
    int pauseAfter,
    boolean allowBreaking,
    Collation defaultCollation,
    @Nullable String revertedId,
    long revertedEpoch,
    RolloutAliases aliases,
    @Nullable UsageRequirement usageRequirement,
    RolloutSettings settings) {
  private static final Collation FORMAT_1_COLLATION = new Collation("utf8mb4_0900_bin");

  /** Who started the rollout. */
  public enum Origin {
    COMMAND,
    /** A client's DDL statement, which first validates the rows of every shard. */
    SESSION,
    /** A revert, which does not queue. */
    REVERT
  }

  /** One DDL statement; {@code line} is 0 unless it comes from a script of several. */
  public record Statement(int line, String sql) {}

  /**
   * The statements for some shards. A revert of format 1 and a placement can give several scripts.
   */
  public record Script(List<Integer> shards, List<Statement> statements) {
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

  /** Returns whether this is a revert of format 1, whose statements name tables and columns. */
  public boolean isRevertByName() {
    return origin == Origin.REVERT && revertedId == null;
  }

  /** Replaces the text of each statement, in order. */
  public RolloutSpec mapStatements(Function<Statement, String> mapper) {
    List<Script> mapped = new ArrayList<>();
    for (Script script : scripts) {
      mapped.add(
          new Script(
              script.shards(),
              script.statements().stream()
                  .map(statement -> new Statement(statement.line(), mapper.apply(statement)))
                  .toList()));
    }
    return copyWith(mapped, usageRequirement);
  }

  public RolloutSpec withUsageRequirement(@Nullable UsageRequirement requirement) {
    return copyWith(scripts, requirement);
  }

  /** Replaces the fields in which a revert differs from a rollout of {@code statements}. */
  public RolloutSpec withAction(
      Origin newOrigin, @Nullable String newRevertedId, List<Statement> statements) {
    return new RolloutSpec(
        newOrigin,
        scripts.stream().map(script -> new Script(script.shards(), statements)).toList(),
        tables,
        pace,
        pauseAfter,
        allowBreaking,
        defaultCollation,
        newRevertedId,
        revertedEpoch,
        aliases,
        usageRequirement,
        settings);
  }

  private RolloutSpec copyWith(List<Script> newScripts, @Nullable UsageRequirement requirement) {
    return new RolloutSpec(
        origin,
        newScripts,
        tables,
        pace,
        pauseAfter,
        allowBreaking,
        defaultCollation,
        revertedId,
        revertedEpoch,
        aliases,
        requirement,
        settings);
  }

  public void encode(ByteWriter writer) {
    writer.writeString(origin.name());
    writer.writeList(scripts, Script::encode);
    writer.writeStrings(tables);
    pace.encode(writer);
    writer.writeVarInt(pauseAfter);
    writer.writeBoolean(allowBreaking);
    writer.writeString(defaultCollation.name());
    writer.writeNullableString(revertedId);
    writer.writeVarLong(revertedEpoch);
    aliases.encode(writer);
    settings.encode(writer);
  }

  public static RolloutSpec decode(ByteReader reader, int formatVersion) {
    return new RolloutSpec(
        Origin.valueOf(reader.readString()),
        reader.readList(Script::decode),
        reader.readStrings(),
        RolloutPace.decode(reader, formatVersion),
        reader.readVarInt(),
        reader.readBoolean(),
        formatVersion == 1 ? FORMAT_1_COLLATION : new Collation(reader.readString()),
        formatVersion == 1 ? null : reader.readNullableString(),
        formatVersion == 1 ? 0 : reader.readVarLong(),
        formatVersion == 1 ? RolloutAliases.NONE : RolloutAliases.decode(reader),
        null,
        formatVersion < 3 ? RolloutSettings.NONE : RolloutSettings.decode(reader));
  }
}
