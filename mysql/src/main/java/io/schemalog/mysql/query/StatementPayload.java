package io.schemalog.mysql.query;

import static java.util.Objects.requireNonNullElse;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One statement for MySQL, which is a request's {@code parameters}.
 *
 * @param sql as the client has sent it
 * @param arguments null for a text statement. For a prepared one, what follows the iteration count
 *     in {@code COM_STMT_EXECUTE}, always with the types, and empty without placeholders.
 * @param argumentVariables the user variables that are the arguments of a text statement with
 *     placeholders, as in {@code EXECUTE ... USING}
 * @param lacksGapLocks whether it changes one copy of a reference table below REPEATABLE READ
 * @param ruleEpoch that of the placement rules of a placed write, which its executor must know
 */
public record StatementPayload(
    Kind kind,
    byte[] sql,
    byte @Nullable [] arguments,
    List<String> argumentVariables,
    ProgramUse programs,
    boolean lacksGapLocks,
    int ruleEpoch) {
  private static final List<Kind> KINDS = List.of(Kind.values());

  /** What the executor does with the statement. */
  public enum Kind {
    /** Runs a statement that changes no row, and may therefore be repeated. */
    READ,
    /** Runs a read with {@code FOR UPDATE} or {@code FOR SHARE}. */
    LOCKING_READ,
    WRITE,
    /** A write whose shard the placement has chosen among several, which triggers must keep to. */
    PLACED_WRITE,
    /** A placed write that only adds rows, to its first table, and so causes no cascade. */
    PLACED_INSERT,
    /** Returns the reply to {@code COM_STMT_PREPARE}, whose statement id has no meaning. */
    DESCRIBE;

    public boolean isWrite() {
      return this == WRITE || this == PLACED_WRITE || this == PLACED_INSERT;
    }
  }

  public StatementPayload(Kind kind, byte[] sql, byte @Nullable [] arguments) {
    this(kind, sql, arguments, List.of(), ProgramUse.NONE, /* lacksGapLocks= */ false);
  }

  public StatementPayload withSql(byte[] text) {
    return new StatementPayload(
        kind, text, arguments, argumentVariables, programs, lacksGapLocks, ruleEpoch);
  }

  public StatementPayload(
      Kind kind,
      byte[] sql,
      byte @Nullable [] arguments,
      List<String> argumentVariables,
      ProgramUse programs,
      boolean lacksGapLocks) {
    this(kind, sql, arguments, argumentVariables, programs, lacksGapLocks, /* ruleEpoch= */ 0);
  }

  /** Only the checks of a placed write depend on the rules. */
  public StatementPayload withRuleEpoch(int epoch) {
    return kind == Kind.PLACED_WRITE || kind == Kind.PLACED_INSERT
        ? new StatementPayload(
            kind, sql, arguments, argumentVariables, programs, lacksGapLocks, epoch)
        : this;
  }

  public StatementPayload withoutGapLocks() {
    return new StatementPayload(
        kind, sql, arguments, argumentVariables, programs, /* lacksGapLocks= */ true, ruleEpoch);
  }

  public byte[] encode() {
    ByteWriter writer =
        new ByteWriter(sql.length + (arguments == null ? 0 : arguments.length) + 16);
    writer.writeByte(kind.ordinal());
    writer.writeBytes(sql);
    writer.writeNullable(arguments, (bytes, target) -> target.writeBytes(bytes));
    ProgramUse.writeNames(argumentVariables, writer);
    writer.writeNullable(programs.equals(ProgramUse.NONE) ? null : programs, ProgramUse::writeTo);
    writer.writeBoolean(lacksGapLocks);
    writer.writeVarInt(ruleEpoch);
    return writer.toByteArray();
  }

  public static StatementPayload decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int kindIndex = reader.readByte();
    if (kindIndex < 0 || kindIndex >= KINDS.size()) {
      throw new MalformedDataException("unknown statement kind " + kindIndex);
    }
    return new StatementPayload(
        KINDS.get(kindIndex),
        reader.readBytes(),
        reader.readNullable(ByteReader::readBytes),
        ProgramUse.readNames(reader),
        requireNonNullElse(reader.readNullable(ProgramUse::readFrom), ProgramUse.NONE),
        reader.readBoolean(),
        reader.readVarInt());
  }
}
