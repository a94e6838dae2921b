package io.schemalog.protocol.control;

import io.schemalog.catalog.DefinitionDictionary;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.StoredObject;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.history.RolloutArchive;
import io.schemalog.catalog.history.SavedChange;
import io.schemalog.catalog.history.SavedChangeFormat;
import io.schemalog.catalog.history.SchemaHistory;
import io.schemalog.catalog.history.TableTransition;
import io.schemalog.catalog.identity.TableIdentity;
import io.schemalog.catalog.identity.TableLineages;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.TaggedCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The response to a {@link ControlRequest}, whose variants say which responses they get. */
public sealed interface ControlResponse {
  Codec<ControlResponse> CODEC =
      TaggedCodec.builder(ControlResponse.class)
          .add(1, Done.class, (_, _) -> {}, _ -> new Done())
          .add(2, NotLeader.class, NotLeader::encode, NotLeader::decode)
          .add(
              3,
              Failed.class,
              (failed, writer) -> failed.error().encode(writer),
              reader -> new Failed(SqlException.decode(reader)))
          .add(
              85,
              TableTexts.class,
              (response, writer) ->
                  writer.writeMap(response.texts(), (text, _) -> writer.writeString(text)),
              reader -> new TableTexts(reader.readMap(ByteReader::readString)))
          .add(75, Inspection.class, Inspection::encode, Inspection::decode)
          .add(80, Settings.class, Settings::encode, Settings::decode)
          .add(81, Dependents.class, Dependents::encode, Dependents::decode)
          .add(82, Lineages.class, Lineages::encode, Lineages::decode)
          .add(4, Tables.class, Tables::encode, Tables::decode)
          .add(
              5,
              ChangeOutcomes.class,
              (response, writer) ->
                  writer.writeList(response.outcomes(), ChangeOutcome.CODEC::encode),
              reader -> new ChangeOutcomes(reader.readList(ChangeOutcome.CODEC::decode)))
          .add(
              6,
              Records.class,
              (response, writer) -> writer.writeList(response.records(), SystemRecord::encode),
              reader -> new Records(reader.readList(SystemRecord::decode)))
          .add(
              7,
              RecordWritten.class,
              (response, writer) -> writer.writeVarLong(response.version()),
              reader -> new RecordWritten(reader.readVarLong()))
          .add(
              8,
              RecordConflict.class,
              (response, writer) -> writer.writeNullable(response.current(), SystemRecord::encode),
              reader -> new RecordConflict(reader.readNullable(SystemRecord::decode)))
          .add(9, Status.class, Status::encode, Status::decode)
          .add(10, History.class, History::encode, History::decode)
          .add(
              11,
              PositionPruned.class,
              (response, writer) -> response.oldest().encode(writer),
              reader -> new PositionPruned(LogPosition.decode(reader)))
          .add(
              12,
              ForeignPosition.class,
              (response, writer) -> writer.writeString(response.reason()),
              reader -> new ForeignPosition(reader.readString()))
          .add(20, RolloutChanges.class, RolloutChanges::encode, RolloutChanges::decode)
          .add(
              21,
              RolloutIds.class,
              (response, writer) -> writer.writeStrings(response.ids()),
              reader -> new RolloutIds(reader.readStrings()))
          .add(41, Versions.class, Versions::encode, Versions::decode)
          .add(30, Readers.class, Readers::encode, Readers::decode)
          .add(
              60,
              Source.class,
              (response, writer) -> response.status().encode(writer),
              reader -> new Source(SourceStatus.decode(reader)))
          .add(
              62,
              Clock.class,
              (response, writer) -> writer.writeLong(response.nanos()),
              reader -> new Clock(reader.readLong()))
          .add(63, Stall.class, Stall::encode, Stall::decode)
          .build();

  /** The request took effect. */
  record Done() implements ControlResponse {}

  /** A reading of the server's monotonic clock. */
  record Clock(long nanos) implements ControlResponse {}

  /**
   * For how long a server's entries have waited without any commit, and without any sync ending.
   */
  record Stall(long commitMillis, long syncMillis) implements ControlResponse {
    private static final long MIN_STALL_MILLIS = 1000;

    public boolean hasCommitStall() {
      return commitMillis > MIN_STALL_MILLIS;
    }

    public boolean hasSyncStall() {
      return syncMillis > MIN_STALL_MILLIS;
    }

    private void encode(ByteWriter writer) {
      writer.writeVarLong(commitMillis);
      writer.writeVarLong(syncMillis);
    }

    private static Stall decode(ByteReader reader) {
      return new Stall(reader.readVarLong(), reader.readVarLong());
    }
  }

  /**
   * This server is not the leader, or stopped being it before the request finished.
   *
   * @param leaderMember the member (0 to 2) that it believes to be the leader, or -1
   */
  record NotLeader(long term, int leaderMember) implements ControlResponse {
    private void encode(ByteWriter writer) {
      writer.writeVarLong(term);
      writer.writeVarInt(leaderMember + 1);
    }

    private static NotLeader decode(ByteReader reader) {
      return new NotLeader(reader.readVarLong(), reader.readVarInt() - 1);
    }
  }

  /** The request was refused and had no effect. */
  record Failed(SqlException error) implements ControlResponse {}

  /** Table versions by name, as of {@code position}. Each distinct definition is sent once. */
  record Tables(LogPosition position, Map<String, TableVersion> tables) implements ControlResponse {
    /** Returns the current versions of those of {@code names} that exist. */
    public static Tables of(SchemaHistory history, List<String> names, LogPosition position) {
      Map<String, TableVersion> tables = new LinkedHashMap<>();
      for (String name : names) {
        TableVersion version = history.findCurrent(name);
        if (version != null) {
          tables.put(name, version);
        }
      }
      return new Tables(position, tables);
    }

    /** Returns the current versions of the tables in which a column has an alias. */
    public static Tables ofAliased(SchemaHistory history, LogPosition position) {
      List<String> names = new ArrayList<>();
      history
          .catalog()
          .forEach((name, definition) -> {
            if (definition.hasAliases()) {
              names.add(name);
            }
          });
      return of(history, names, position);
    }

    private void encode(ByteWriter writer) {
      position.encode(writer);
      writer.writeMap(tables, new DefinitionDictionary()::encode);
    }

    private static Tables decode(ByteReader reader) {
      LogPosition position = LogPosition.decode(reader);
      Map<String, TableVersion> tables = reader.readMap(new DefinitionDictionary()::decode);
      return new Tables(position, Collections.unmodifiableMap(tables));
    }
  }

  /** The version of each requested table as of {@code position}; null if it does not exist. */
  record Versions(LogPosition position, List<@Nullable VersionReference> versions)
      implements ControlResponse {
    private void encode(ByteWriter writer) {
      position.encode(writer);
      VersionReference.encodeAll(versions, writer);
    }

    private static Versions decode(ByteReader reader) {
      return new Versions(LogPosition.decode(reader), VersionReference.decodeAll(reader));
    }
  }

  /** One outcome for each change or change id of the request, in its order. */
  record ChangeOutcomes(List<ChangeOutcome> outcomes) implements ControlResponse {}

  /**
   * What a rollout did to one shard, and what has happened to its tables since.
   *
   * @param changes its changes and the later ones of the same table names, oldest first
   * @param current the tables that now have the names in {@code changes}
   * @param hasPruned whether the shard has pruned any schema change
   */
  record RolloutChanges(List<SavedChange> changes, Tables current, boolean hasPruned)
      implements ControlResponse {
    /** Returns the response of a shard that has applied the entries through {@code position}. */
    public static RolloutChanges of(
        String rolloutId, SchemaHistory history, RolloutArchive archive, LogPosition position) {
      List<SavedChange> changes = archive.listChangesSince(history, rolloutId);
      List<String> names =
          changes.stream()
              .flatMap(change -> change.tables().stream())
              .map(TableTransition::name)
              .toList();
      return new RolloutChanges(
          changes, Tables.of(history, names, position), !history.retainsChangesAfter(0));
    }

    private void encode(ByteWriter writer) {
      SavedChangeFormat.encode(changes, writer);
      current.encode(writer);
      writer.writeBoolean(hasPruned);
    }

    private static RolloutChanges decode(ByteReader reader) {
      return new RolloutChanges(
          SavedChangeFormat.decode(reader), Tables.decode(reader), reader.readBoolean());
    }
  }

  /**
   * What the MySQL primary says.
   *
   * @param isHistoryCurrent whether the request has waited for the history, with success
   * @param falseConditions those of the request's constant SQL {@code conditions} that are false
   * @param unsavedNames the new name of each of its {@code tracedTables} that unsaved DDL has
   *     renamed
   */
  record Inspection(
      Map<String, InspectedTable> tables,
      boolean isHistoryCurrent,
      List<String> falseConditions,
      Map<String, String> unsavedNames)
      implements ControlResponse {
    private void encode(ByteWriter writer) {
      writer.writeMap(tables, InspectedTable::encode);
      writer.writeBoolean(isHistoryCurrent);
      writer.writeStrings(falseConditions);
      writer.writeMap(unsavedNames, (name, _) -> writer.writeString(name));
    }

    private static Inspection decode(ByteReader reader) {
      return new Inspection(
          reader.readMap(InspectedTable::decode),
          reader.readBoolean(),
          reader.readStrings(),
          reader.readMap(ByteReader::readString));
    }
  }

  /**
   * What a new session of the MySQL primary has.
   *
   * @param databaseCollation empty if the database does not exist
   * @param offsetSeconds the time zone's offset from UTC at each requested local time
   */
  record Settings(
      String databaseCollation, Map<String, String> variables, Map<String, Integer> offsetSeconds)
      implements ControlResponse {
    private void encode(ByteWriter writer) {
      writer.writeString(databaseCollation);
      writer.writeMap(variables, (value, _) -> writer.writeString(value));
      writer.writeMap(offsetSeconds, (offset, _) -> writer.writeInt(offset));
    }

    private static Settings decode(ByteReader reader) {
      return new Settings(
          reader.readString(),
          reader.readMap(ByteReader::readString),
          reader.readMap(ByteReader::readInt));
    }
  }

  /** {@code missingGrants} are the statements without which {@code objects} may be incomplete. */
  record Dependents(List<StoredObject> objects, List<String> missingGrants)
      implements ControlResponse {
    private void encode(ByteWriter writer) {
      writer.writeList(objects, StoredObject::encode);
      writer.writeStrings(missingGrants);
    }

    private static Dependents decode(ByteReader reader) {
      return new Dependents(reader.readList(StoredObject::decode), reader.readStrings());
    }
  }

  /** The lineages of those requested tables that exist. */
  record Lineages(Map<String, Table> tables) implements ControlResponse {
    /** {@code formerNames} has the first name, and then the latest others. */
    public record Table(long versionIndex, TableIdentity identity, List<String> formerNames) {}

    /** Answers a {@link ControlRequest.GetLineages} for {@code names}. */
    public static Lineages of(SchemaHistory history, TableLineages lineages, List<String> names) {
      Map<String, Table> tables = new TreeMap<>();
      for (String name : names) {
        TableVersion version = history.findCurrent(name);
        if (version != null) {
          tables.put(
              name,
              new Table(
                  version.index(), lineages.getIdentity(name), lineages.listFormerNames(name)));
        }
      }
      return new Lineages(tables);
    }

    private void encode(ByteWriter writer) {
      writer.writeMap(
          tables,
          (table, _) -> {
            writer.writeVarLong(table.versionIndex);
            table.identity.encode(writer);
            writer.writeStrings(table.formerNames);
          });
    }

    private static Lineages decode(ByteReader reader) {
      return new Lineages(
          reader.readMap(_ ->
              new Table(reader.readVarLong(), TableIdentity.decode(reader), reader.readStrings())));
    }
  }

  /** The answer to a {@link ControlRequest.TextRequest}, by table name. */
  record TableTexts(Map<String, String> texts) implements ControlResponse {}

  record RolloutIds(List<String> ids) implements ControlResponse {}

  /** The system records with the requested prefix. */
  record Records(List<SystemRecord> records) implements ControlResponse {}

  /** The record was written, and now has {@code version}, or was deleted. */
  record RecordWritten(long version) implements ControlResponse {}

  /** The record did not have the expected version. {@code current} is null if it is absent. */
  record RecordConflict(@Nullable SystemRecord current) implements ControlResponse {}

  /**
   * A server's own state.
   *
   * @param leaderMember the member (0 to 2) that it believes to be the leader, or -1
   * @param oldestPosition the prune floor: the earliest position at which a reader can resume
   */
  record Status(
      ServerRole role,
      long term,
      int leaderMember,
      long processId,
      LogPosition appliedPosition,
      LogPosition schemaPosition,
      Fingerprint catalogHash,
      LogPosition oldestPosition,
      long lagMillis,
      long applyDelayMillis,
      int tableCount,
      long logBytes,
      List<ReaderLag> readers)
      implements ControlResponse {
    private void encode(ByteWriter writer) {
      role.encode(writer);
      writer.writeVarLong(term);
      writer.writeVarInt(leaderMember + 1);
      writer.writeVarLong(processId);
      appliedPosition.encode(writer);
      schemaPosition.encode(writer);
      catalogHash.encode(writer);
      oldestPosition.encode(writer);
      writer.writeVarLong(lagMillis);
      writer.writeVarLong(applyDelayMillis);
      writer.writeVarInt(tableCount);
      writer.writeVarLong(logBytes);
      writer.writeList(readers, ReaderLag::encode);
    }

    private static Status decode(ByteReader reader) {
      return new Status(
          ServerRole.decode(reader),
          reader.readVarLong(),
          reader.readVarInt() - 1,
          reader.readVarLong(),
          LogPosition.decode(reader),
          LogPosition.decode(reader),
          Fingerprint.decode(reader),
          LogPosition.decode(reader),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarInt(),
          reader.readVarLong(),
          reader.readList(ReaderLag::decode));
    }
  }

  /**
   * One page of saved changes, oldest first. The items of one change are never split.
   *
   * @param lastEvicted the latest change that the shard no longer keeps, or null if it keeps all
   */
  record History(List<HistoryItem> items, boolean hasMore, @Nullable LogPosition lastEvicted)
      implements ControlResponse {
    private void encode(ByteWriter writer) {
      writer.writeVarInt(items.size());
      for (int index = 0; index < items.size(); index++) {
        items.get(index).encode(index == 0 ? null : items.get(index - 1), writer);
      }
      writer.writeBoolean(hasMore);
      writer.writeNullable(lastEvicted, LogPosition::encode);
    }

    private static History decode(ByteReader reader) {
      List<HistoryItem> items = new ArrayList<>();
      for (int count = reader.readLength(); count > 0; count--) {
        items.add(HistoryItem.decode(items.isEmpty() ? null : items.getLast(), reader));
      }
      return new History(
          Collections.unmodifiableList(items),
          reader.readBoolean(),
          reader.readNullable(LogPosition::decode));
    }
  }

  /**
   * The stream readers that one server knows of.
   *
   * @param lastEventIndex no later entry has an event
   * @param stored what the shard's log has through {@code appliedIndex}
   * @param observed the server's connected readers, and those whose exit is not logged yet
   */
  record Readers(
      long appliedIndex,
      long lastEventIndex,
      List<ReaderProgress> stored,
      List<ReaderProgress> observed)
      implements ControlResponse {
    private void encode(ByteWriter writer) {
      writer.writeVarLong(appliedIndex);
      writer.writeVarLong(lastEventIndex);
      writer.writeList(stored, ReaderProgress::encode);
      writer.writeList(observed, ReaderProgress::encode);
    }

    private static Readers decode(ByteReader reader) {
      return new Readers(
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readList(ReaderProgress::decode),
          reader.readList(ReaderProgress::decode));
    }
  }

  record Source(SourceStatus status) implements ControlResponse {}

  /** The position precedes {@code oldest}, the earliest one that is retained. */
  record PositionPruned(LogPosition oldest) implements ControlResponse {}

  /** The position is not in this shard's log: it has another shard or term, or is past the end. */
  record ForeignPosition(String reason) implements ControlResponse {}
}
