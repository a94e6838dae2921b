package io.schemalog.protocol.control;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SchemaChange;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.TaggedCodec;
import io.schemalog.protocol.query.RequestId;
import io.schemalog.protocol.rpc.RpcProtocol;
import io.schemalog.protocol.transport.Service;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A request on a control connection. Any request can also get {@link ControlResponse.Failed}. One
 * marked <em>leader</em> is linearizable and can get {@link ControlResponse.NotLeader}; its effect
 * is then unknown, and it is safe to send again.
 */
public sealed interface ControlRequest {
  Codec<ControlRequest> CODEC =
      TaggedCodec.builder(ControlRequest.class)
          .add(1, DescribeTables.class, DescribeTables::encode, DescribeTables::decode)
          .add(
              41,
              DescribeVersions.class,
              (request, writer) -> writer.writeStrings(request.tables()),
              reader -> new DescribeVersions(reader.readStrings()))
          .add(40, DescribeAliasedTables.class, (_, _) -> {}, _ -> new DescribeAliasedTables())
          .add(2, ApplySchemaChanges.class, ApplySchemaChanges::encode, ApplySchemaChanges::decode)
          .add(3, GetChangeStatus.class, GetChangeStatus::encode, GetChangeStatus::decode)
          .add(4, FenceRollout.class, FenceRollout::encode, FenceRollout::decode)
          .add(
              5,
              ReadRecords.class,
              (request, writer) -> writer.writeString(request.keyPrefix()),
              reader -> new ReadRecords(reader.readString()))
          .add(6, WriteRecord.class, WriteRecord::encode, WriteRecord::decode)
          .add(7, GetStatus.class, (_, _) -> {}, _ -> new GetStatus())
          .add(8, GetHistory.class, GetHistory::encode, GetHistory::decode)
          .add(9, GetDefinition.class, GetDefinition::encode, GetDefinition::decode)
          .add(
              10,
              SetApplyDelay.class,
              (request, writer) -> writer.writeVarLong(request.delayMillis()),
              reader -> new SetApplyDelay(reader.readVarLong()))
          .add(
              11,
              Prune.class,
              (request, writer) -> request.through().encode(writer),
              reader -> new Prune(LogPosition.decode(reader)))
          .add(
              12,
              TransferLeadership.class,
              (request, writer) -> writer.writeVarInt(request.member() + 1),
              reader -> new TransferLeadership(reader.readVarInt() - 1))
          .add(13, ListTables.class, (_, _) -> {}, _ -> new ListTables())
          .add(14, WriteRecords.class, WriteRecords::encode, WriteRecords::decode)
          .add(
              20,
              GetRolloutChanges.class,
              (request, writer) -> writer.writeString(request.rolloutId()),
              reader -> new GetRolloutChanges(reader.readString()))
          .add(21, ListArchivedRollouts.class, (_, _) -> {}, _ -> new ListArchivedRollouts())
          .add(
              22,
              ReleaseRollouts.class,
              (request, writer) -> writer.writeStrings(request.rolloutIds()),
              reader -> new ReleaseRollouts(reader.readStrings()))
          .add(30, ListReaders.class, (_, _) -> {}, _ -> new ListReaders())
          .add(
              31,
              GetDefinitionAtTime.class,
              GetDefinitionAtTime::encode,
              GetDefinitionAtTime::decode)
          .add(75, InspectTables.class, InspectTables::encode, InspectTables::decode)
          .add(
              80,
              GetSettings.class,
              (request, writer) -> writer.writeStrings(request.localTimes()),
              reader -> new GetSettings(reader.readStrings()))
          .add(
              81,
              ListDependents.class,
              (request, writer) -> writer.writeStrings(request.tables()),
              reader -> new ListDependents(reader.readStrings()))
          .add(
              82,
              GetLineages.class,
              (request, writer) -> writer.writeStrings(request.tables()),
              reader -> new GetLineages(reader.readStrings()))
          .add(83, AlignLineages.class, AlignLineages::encode, AlignLineages::decode)
          .add(
              85,
              ReadTableTexts.class,
              (request, writer) -> writer.writeStrings(request.tables()),
              reader -> new ReadTableTexts(reader.readStrings()))
          .add(
              86,
              HashTableTexts.class,
              (request, writer) -> writer.writeString(request.afterName()),
              reader -> new HashTableTexts(reader.readString()))
          .add(87, TryStatements.class, TryStatements::encode, TryStatements::decode)
          .add(
              110,
              FindLargeTables.class,
              (request, writer) -> writer.writeStrings(request.tables()),
              reader -> new FindLargeTables(reader.readStrings()))
          .add(
              111,
              PlanCopies.class,
              (request, writer) -> writer.writeList(request.statements(), PlannedStatement::encode),
              reader -> new PlanCopies(reader.readList(PlannedStatement::decode)))
          .add(
              112,
              DiscardCopy.class,
              (request, writer) -> writer.writeString(request.rolloutId()),
              reader -> new DiscardCopy(reader.readString()))
          .add(63, GetStall.class, (_, _) -> {}, _ -> new GetStall())
          .add(62, GetClock.class, (_, _) -> {}, _ -> new GetClock())
          .add(60, GetSourceStatus.class, (_, _) -> {}, _ -> new GetSourceStatus())
          .add(
              64,
              InvalidateTable.class,
              (request, writer) -> {
                writer.writeString(request.changeId());
                writer.writeString(request.table());
              },
              reader -> new InvalidateTable(reader.readString(), reader.readString()))
          .add(
              61,
              Resynchronize.class,
              (request, writer) -> writer.writeVarLong(request.attachedIndex()),
              reader -> new Resynchronize(reader.readVarLong()))
          .build();

  RpcProtocol<ControlRequest, ControlResponse> PROTOCOL =
      new RpcProtocol<>(Service.CONTROL, CODEC, ControlResponse.CODEC);

  /** Leader. Gets {@link ControlResponse.Tables} with those of {@code tables} that exist. */
  record DescribeTables(List<String> tables) implements ControlRequest {
    private void encode(ByteWriter writer) {
      writer.writeStrings(tables);
    }

    private static DescribeTables decode(ByteReader reader) {
      return new DescribeTables(reader.readStrings());
    }
  }

  /** Leader. Gets {@link ControlResponse.Tables} with the tables in which a column has an alias. */
  record DescribeAliasedTables() implements ControlRequest {}

  /** Leader. Gets {@link ControlResponse.Versions}. */
  record DescribeVersions(List<String> tables) implements ControlRequest {}

  /** Any server. Gets {@link ControlResponse.Tables} with all tables that it has applied. */
  record ListTables() implements ControlRequest {}

  /**
   * Leader. Gets {@link ControlResponse.ChangeOutcomes} once every change is saved or refused. The
   * changes continue if the connection closes. They run in order, up to the first that is refused;
   * if they are only validated, they are independent of each other.
   *
   * @param epoch compared with the fence of each change's rollout; ignored outside a rollout
   * @param validateOnly logs nothing: a change that would be saved gets {@link
   *     ChangeOutcome.NoEffect}
   * @param requiresExactValues rejects a change that would discard or round a stored value. On
   *     MySQL, that is checked for a revert; for any other statement the sender has checked it, and
   *     other DDL is excluded.
   * @param encodedChanges encoded, so that the server can decode a large batch in slices
   * @param deadlineNanos the reading of {@link GetClock} from which a change that is not yet logged
   *     gets {@link ChangeOutcome.Absent}. A repetition of the request extends it.
   * @param sessionVariables on MySQL, the values under which the statements run
   */
  record ApplySchemaChanges(
      long epoch,
      boolean validateOnly,
      boolean requiresExactValues,
      List<byte[]> encodedChanges,
      long deadlineNanos,
      Map<String, String> sessionVariables,
      CopyOptions copyOptions)
      implements ControlRequest {
    /** Creates a request without a deadline. */
    public ApplySchemaChanges(
        long epoch,
        boolean validateOnly,
        boolean requiresExactValues,
        List<byte[]> encodedChanges) {
      this(
          epoch,
          validateOnly,
          requiresExactValues,
          encodedChanges,
          RequestId.NO_DEADLINE,
          Map.of(),
          CopyOptions.DEFAULT);
    }

    /** Creates a request whose conversions may round stored values, as in MySQL. */
    public ApplySchemaChanges(long epoch, boolean validateOnly, List<byte[]> encodedChanges) {
      this(epoch, validateOnly, false, encodedChanges);
    }

    public static ApplySchemaChanges of(long epoch, List<SchemaChange> changes) {
      return new ApplySchemaChanges(
          epoch, false, changes.stream().map(ApplySchemaChanges::encodeChange).toList());
    }

    public ApplySchemaChanges withDeadline(long nanos) {
      return new ApplySchemaChanges(
          epoch,
          validateOnly,
          requiresExactValues,
          encodedChanges,
          nanos,
          sessionVariables,
          copyOptions);
    }

    public ApplySchemaChanges withSessionVariables(Map<String, String> variables) {
      return new ApplySchemaChanges(
          epoch,
          validateOnly,
          requiresExactValues,
          encodedChanges,
          deadlineNanos,
          variables,
          copyOptions);
    }

    public ApplySchemaChanges withCopyOptions(CopyOptions options) {
      return new ApplySchemaChanges(
          epoch,
          validateOnly,
          requiresExactValues,
          encodedChanges,
          deadlineNanos,
          sessionVariables,
          options);
    }

    public static byte[] encodeChange(SchemaChange change) {
      ByteWriter writer = new ByteWriter(1024);
      change.encode(writer);
      return writer.toByteArray();
    }

    private void encode(ByteWriter writer) {
      writer.writeVarLong(epoch);
      writer.writeBoolean(validateOnly);
      writer.writeBoolean(requiresExactValues);
      writer.writeList(encodedChanges, (change, output) -> output.writeBytes(change));
      writer.writeLong(deadlineNanos);
      writer.writeMap(sessionVariables, (value, _) -> writer.writeString(value));
      copyOptions.encode(writer);
    }

    private static ApplySchemaChanges decode(ByteReader reader) {
      return new ApplySchemaChanges(
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readList(ByteReader::readBytes),
          reader.readLong(),
          reader.readMap(ByteReader::readString),
          CopyOptions.decode(reader));
    }
  }

  /** Leader. Gets {@link ControlResponse.ChangeOutcomes}: saved, pending or absent for each id. */
  record GetChangeStatus(List<String> changeIds) implements ControlRequest {
    private void encode(ByteWriter writer) {
      writer.writeStrings(changeIds);
    }

    private static GetChangeStatus decode(ByteReader reader) {
      return new GetChangeStatus(reader.readStrings());
    }
  }

  /**
   * Leader. Gets {@link ControlResponse.Done} once no change of the rollout with a lower epoch can
   * be saved any more, and until then {@link ChangeOutcome.Waiting} from MySQL. A fence never moves
   * back.
   */
  record FenceRollout(String rolloutId, long epoch) implements ControlRequest {
    private void encode(ByteWriter writer) {
      writer.writeString(rolloutId);
      writer.writeVarLong(epoch);
    }

    private static FenceRollout decode(ByteReader reader) {
      return new FenceRollout(reader.readString(), reader.readVarLong());
    }
  }

  /** Leader. Gets {@link ControlResponse.RolloutChanges}. */
  record GetRolloutChanges(String rolloutId) implements ControlRequest {}

  /** Leader. Gets the {@link ControlResponse.RolloutIds} whose pruned changes the shard keeps. */
  record ListArchivedRollouts() implements ControlRequest {}

  /** Leader. Discards the rollouts' pruned changes. Gets {@link ControlResponse.Done}. */
  record ReleaseRollouts(List<String> rolloutIds) implements ControlRequest {}

  /** Leader. Gets {@link ControlResponse.Records}, in key order. */
  record ReadRecords(String keyPrefix) implements ControlRequest {}

  /**
   * Leader. Compare-and-set: gets {@link ControlResponse.RecordWritten} or {@link
   * ControlResponse.RecordConflict}. A repetition of a write that succeeded is a conflict.
   *
   * @param expectedVersion the record's version, or {@link SystemRecord#ABSENT}
   * @param value null deletes the record
   */
  record WriteRecord(String key, long expectedVersion, byte @Nullable [] value)
      implements ControlRequest {
    public void encode(ByteWriter writer) {
      writer.writeString(key);
      writer.writeVarLong(expectedVersion);
      writer.writeNullable(value, (bytes, output) -> output.writeBytes(bytes));
    }

    public static WriteRecord decode(ByteReader reader) {
      return new WriteRecord(
          reader.readString(), reader.readVarLong(), reader.readNullable(ByteReader::readBytes));
    }
  }

  /**
   * Leader. Like {@code guard} alone, but if that succeeds, the same log entry also makes the
   * {@code updates}, whatever the versions of their records.
   */
  record WriteRecords(WriteRecord guard, List<RecordUpdate> updates) implements ControlRequest {
    public void encode(ByteWriter writer) {
      guard.encode(writer);
      writer.writeList(updates, RecordUpdate::encode);
    }

    public static WriteRecords decode(ByteReader reader) {
      return new WriteRecords(WriteRecord.decode(reader), reader.readList(RecordUpdate::decode));
    }
  }

  /** Any server. Gets {@link ControlResponse.Clock}. */
  record GetClock() implements ControlRequest {}

  /** Gets {@link ControlResponse.Stall}. */
  record GetStall() implements ControlRequest {}

  /** Any server. Gets {@link ControlResponse.Status}. */
  record GetStatus() implements ControlRequest {}

  /**
   * Any server. Gets one page of {@link ControlResponse.History}, from the state it has applied.
   *
   * @param table null for all tables
   * @param afterIndex 0, or the log index of the last item of the previous page
   */
  record GetHistory(@Nullable String table, long afterIndex) implements ControlRequest {
    private void encode(ByteWriter writer) {
      writer.writeNullableString(table);
      writer.writeVarLong(afterIndex);
    }

    private static GetHistory decode(ByteReader reader) {
      return new GetHistory(reader.readNullableString(), reader.readVarLong());
    }
  }

  /**
   * Leader. Gets {@link ControlResponse.Tables} with the version in effect at {@code position}, or
   * with none if the table did not exist; {@link ControlResponse.PositionPruned}; or {@link
   * ControlResponse.ForeignPosition}.
   */
  record GetDefinition(String table, LogPosition position) implements ControlRequest {
    private void encode(ByteWriter writer) {
      writer.writeString(table);
      position.encode(writer);
    }

    private static GetDefinition decode(ByteReader reader) {
      return new GetDefinition(reader.readString(), LogPosition.decode(reader));
    }
  }

  /**
   * Leader. Gets {@link ControlResponse.Tables} with the version in effect at {@code timeMillis},
   * or with none if the table did not exist; or {@link ControlResponse.PositionPruned}.
   */
  record GetDefinitionAtTime(String table, long timeMillis) implements ControlRequest {
    private void encode(ByteWriter writer) {
      writer.writeString(table);
      writer.writeLong(timeMillis);
    }

    private static GetDefinitionAtTime decode(ByteReader reader) {
      return new GetDefinitionAtTime(reader.readString(), reader.readLong());
    }
  }

  /**
   * Leader. Gets the {@link ControlResponse.Inspection} of {@code tables} on the MySQL primary.
   *
   * @param waitsForHistory whether to wait briefly, first, until the log has all its transactions
   */
  record InspectTables(
      List<String> tables,
      boolean waitsForHistory,
      List<String> conditions,
      List<String> tracedTables)
      implements ControlRequest {
    private void encode(ByteWriter writer) {
      writer.writeStrings(tables);
      writer.writeBoolean(waitsForHistory);
      writer.writeStrings(conditions);
      writer.writeStrings(tracedTables);
    }

    private static InspectTables decode(ByteReader reader) {
      return new InspectTables(
          reader.readStrings(), reader.readBoolean(), reader.readStrings(), reader.readStrings());
    }
  }

  /** Leader. Gets the {@link ControlResponse.Lineages} of {@code tables}. */
  record GetLineages(List<String> tables) implements ControlRequest {}

  /**
   * Leader. Records that {@code tables} are the same on all shards. Gets {@link
   * ControlResponse.Done}.
   */
  record AlignLineages(String rolloutId, List<Table> tables) implements ControlRequest {
    /**
     * One table, which is skipped unless its version has {@code expectedIndex}.
     *
     * @param nameKeys the first name key of its origin on each shard, which routers may have cached
     */
    public record Table(String name, long expectedIndex, List<Long> nameKeys) {}

    public void encode(ByteWriter writer) {
      writer.writeString(rolloutId);
      writer.writeList(
          tables,
          (table, _) -> {
            writer.writeString(table.name);
            writer.writeVarLong(table.expectedIndex);
            writer.writeList(table.nameKeys, (key, _) -> writer.writeLong(key));
          });
    }

    public static AlignLineages decode(ByteReader reader) {
      return new AlignLineages(
          reader.readString(),
          reader.readList(_ ->
              new Table(
                  reader.readString(),
                  reader.readVarLong(),
                  reader.readList(ByteReader::readLong))));
    }
  }

  /** Leader. Is answered by the MySQL primary. */
  sealed interface ServerQuery extends ControlRequest {}

  /** Gets {@link ControlResponse.Settings}, with the offsets at {@code localTimes}. */
  record GetSettings(List<String> localTimes) implements ServerQuery {}

  /** Gets the {@link ControlResponse.Dependents} of {@code tables}. */
  record ListDependents(List<String> tables) implements ServerQuery {}

  /**
   * Ends the online copy of a fenced rollout. Gets {@link ControlResponse.Done} once its tables are
   * dropped, or are certain to be.
   */
  record DiscardCopy(String rolloutId) implements ServerQuery {}

  /** Leader. Gets {@link ControlResponse.TableTexts} from the MySQL primary. */
  sealed interface TextRequest extends ControlRequest {}

  /** Asks for MySQL's {@code SHOW CREATE TABLE} of those {@code tables} that exist. */
  record ReadTableTexts(List<String> tables) implements TextRequest {}

  /** Asks for an empty text for each of {@code tables} that is too large to block its writes. */
  record FindLargeTables(List<String> tables) implements TextRequest {}

  /** Runs statements in a scratch database, which can outlast the request. */
  sealed interface Trial extends TextRequest {}

  /**
   * Asks why MySQL would block the writes to each large table, which is empty if it would not.
   * Fails if such a table can have no online copy.
   */
  record PlanCopies(List<PlannedStatement> statements) implements Trial {}

  /** Asks for a hash of that text, for some of the first tables that follow {@code afterName}. */
  record HashTableTexts(String afterName) implements TextRequest {}

  /**
   * Runs {@code statements} in a scratch database, and asks for the resulting {@code tables}.
   *
   * @param copiesTables whether they start from empty copies of the tables that they involve. If
   *     not, they start from nothing, with {@code foreign_key_checks=0}.
   * @param collation that of a new table that declares none
   * @param variables empty, or the session variables of each statement
   */
  record TryStatements(
      List<String> statements,
      List<String> tables,
      boolean copiesTables,
      boolean allowsZeroDates,
      @Nullable String collation,
      List<Map<String, String>> variables)
      implements Trial {
    public TryStatements(
        List<String> statements,
        List<String> tables,
        boolean copiesTables,
        boolean allowsZeroDates,
        @Nullable String collation) {
      this(statements, tables, copiesTables, allowsZeroDates, collation, List.of());
    }

    private void encode(ByteWriter writer) {
      writer.writeStrings(statements);
      writer.writeStrings(tables);
      writer.writeBoolean(copiesTables);
      writer.writeBoolean(allowsZeroDates);
      writer.writeNullableString(collation);
      writer.writeList(
          variables,
          (values, _) -> writer.writeMap(values, (value, _) -> writer.writeString(value)));
    }

    private static TryStatements decode(ByteReader reader) {
      return new TryStatements(
          reader.readStrings(),
          reader.readStrings(),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readNullableString(),
          reader.readList(_ -> reader.readMap(ByteReader::readString)));
    }
  }

  /** A request about MySQL. Leader. Gets {@link ControlResponse.Source} at once. */
  sealed interface SourceRequest extends ControlRequest {}

  record GetSourceStatus() implements SourceRequest {}

  /** Starts to read all definitions again, unless the shard has since {@code attachedIndex}. */
  record Resynchronize(long attachedIndex) implements SourceRequest {}

  /**
   * Starts to log that the rows of {@code table} have changed without events. Gets {@link
   * ControlResponse.Done} instead once that change is saved.
   */
  record InvalidateTable(String changeId, String table) implements SourceRequest {}

  /** Any server. Gets {@link ControlResponse.Readers}. */
  record ListReaders() implements ControlRequest {}

  /** Any server. Sets its apply delay until it restarts. Gets {@link ControlResponse.Done}. */
  record SetApplyDelay(long delayMillis) implements ControlRequest {}

  /**
   * Leader. Drops the log before {@code through}. Gets {@link ControlResponse.Done} or {@link
   * ControlResponse.ForeignPosition}.
   */
  record Prune(LogPosition through) implements ControlRequest {}

  /**
   * Leader. Gets {@link ControlResponse.Done} once this server no longer leads.
   *
   * @param member the next leader (0 to 2), or -1 for the most current replica
   */
  record TransferLeadership(int member) implements ControlRequest {}
}
