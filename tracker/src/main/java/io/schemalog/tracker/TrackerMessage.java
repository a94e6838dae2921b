package io.schemalog.tracker;

import io.schemalog.catalog.CatalogManifest;
import io.schemalog.catalog.Fingerprint;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.TaggedCodec;
import io.schemalog.protocol.transport.Protocol;
import io.schemalog.protocol.transport.Service;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The messages between a {@link SchemaSubscriber} and a {@link SchemaPublisher}. */
public sealed interface TrackerMessage
    permits Heartbeat,
        CompactDelta,
        TrackerMessage.DeclineCompact,
        TrackerMessage.LimitHeartbeats,
        TrackerMessage.CheckPosition,
        TrackerMessage.PositionChecked,
        TrackerMessage.Subscribe,
        TrackerMessage.Update,
        TrackerMessage.Fetch,
        TrackerMessage.Fetched,
        TrackerMessage.Confirm,
        TrackerMessage.Confirmed {
  Protocol<TrackerMessage> PROTOCOL =
      new Protocol<>(
          Service.TRACKER,
          TaggedCodec.builder(TrackerMessage.class)
              .add(1, Heartbeat.class, Heartbeat::encode, Heartbeat::decode)
              .add(2, Subscribe.class, Subscribe::encode, Subscribe::decode)
              .add(3, Delta.class, Delta::encode, Delta::decode)
              .add(4, Snapshot.class, Snapshot::encode, Snapshot::decode)
              .add(5, Fetch.class, Fetch::encode, Fetch::decode)
              .add(6, Fetched.class, Fetched::encode, Fetched::decode)
              .add(7, Confirm.class, Confirm::encode, Confirm::decode)
              .add(8, Confirmed.class, Confirmed::encode, Confirmed::decode)
              .add(9, CompactDelta.class, CompactDelta::encode, CompactDelta::decode)
              .add(10, DeclineCompact.class, (_, _) -> {}, _ -> new DeclineCompact())
              .add(11, LimitHeartbeats.class, LimitHeartbeats::encode, LimitHeartbeats::decode)
              .add(12, CheckPosition.class, CheckPosition::encode, CheckPosition::decode)
              .add(13, PositionChecked.class, PositionChecked::encode, PositionChecked::decode)
              .build());

  /**
   * Asks for one {@link Update} as soon as the server's schema index reaches {@code minimumIndex}.
   * The subscriber repeats it after each update. A server sends only a few deltas ahead of these
   * repetitions, so a slow subscriber gets fewer, coalesced updates.
   *
   * @param acceptsDelta whether the subscriber holds the catalog at {@code minimumIndex - 1}
   */
  record Subscribe(long minimumIndex, boolean acceptsDelta) implements TrackerMessage {
    private void encode(ByteWriter writer) {
      writer.writeVarLong(minimumIndex);
      writer.writeBoolean(acceptsDelta);
    }

    private static Subscribe decode(ByteReader reader) {
      return new Subscribe(reader.readVarLong(), reader.readBoolean());
    }
  }

  /**
   * Answers a {@link CompactDelta} that the subscriber cannot expand. The next {@link Subscribe}
   * restarts from its index, with full deltas for a while.
   */
  record DeclineCompact() implements TrackerMessage {}

  /** Asks whether the log has a committed position. A server that cannot tell does not reply. */
  record CheckPosition(LogPosition position) implements TrackerMessage {
    private void encode(ByteWriter writer) {
      position.encode(writer);
    }

    private static CheckPosition decode(ByteReader reader) {
      return new CheckPosition(LogPosition.decode(reader));
    }
  }

  /** Answers {@link CheckPosition}. A {@link Heartbeat} follows if {@code isInLog}. */
  record PositionChecked(LogPosition position, boolean isInLog) implements TrackerMessage {
    private void encode(ByteWriter writer) {
      position.encode(writer);
      writer.writeBoolean(isInLog);
    }

    private static PositionChecked decode(ByteReader reader) {
      return new PositionChecked(LogPosition.decode(reader), reader.readBoolean());
    }
  }

  /** Lets the server omit up to {@code skipCount} heartbeats in a row that report no change. */
  record LimitHeartbeats(int skipCount) implements TrackerMessage {
    private void encode(ByteWriter writer) {
      writer.writeVarInt(skipCount);
    }

    private static LimitHeartbeats decode(ByteReader reader) {
      return new LimitHeartbeats(reader.readVarInt());
    }
  }

  /** Announces the catalog at a saved schema position. */
  sealed interface Update extends TrackerMessage {
    LogPosition position();

    Fingerprint catalogHash();
  }

  /** Lists every name that a change after {@code previousIndex} touched, with its final state. */
  record Delta(
      long previousIndex, LogPosition position, Fingerprint catalogHash, List<TableDelta> tables)
      implements Update {
    /** Returns the effect of this delta and then {@code next}. A name's last entry counts. */
    Delta append(Delta next) {
      return new Delta(
          previousIndex,
          next.position,
          next.catalogHash,
          Stream.concat(tables.stream(), next.tables.stream()).toList());
    }

    private void encode(ByteWriter writer) {
      writer.writeVarLong(previousIndex);
      position.encode(writer);
      catalogHash.encode(writer);
      writer.writeList(tables, TableDelta::encode);
    }

    private static Delta decode(ByteReader reader) {
      return new Delta(
          reader.readVarLong(),
          LogPosition.decode(reader),
          Fingerprint.decode(reader),
          reader.readList(TableDelta::decode));
    }
  }

  /** Names a catalog by hash alone. The subscriber fetches the subtrees that it does not hold. */
  record Snapshot(
      LogPosition position,
      Fingerprint catalogHash,
      long lastReplacedIndex,
      Map<String, String> misplacedTables)
      implements Update {
    private void encode(ByteWriter writer) {
      position.encode(writer);
      catalogHash.encode(writer);
      writer.writeVarLong(lastReplacedIndex);
      writer.writeMap(misplacedTables, (name, output) -> output.writeString(name));
    }

    private static Snapshot decode(ByteReader reader) {
      return new Snapshot(
          LogPosition.decode(reader),
          Fingerprint.decode(reader),
          reader.readVarLong(),
          reader.readMap(ByteReader::readString));
    }
  }

  /** Asks for subtrees of the last snapshot sent on this connection, and for definitions. */
  record Fetch(long requestId, List<Fingerprint> subtrees, List<Fingerprint> definitions)
      implements TrackerMessage {
    static final int MAX_HASH_COUNT = 512;

    public Fetch {
      if (subtrees.size() + definitions.size() > MAX_HASH_COUNT) {
        throw new IllegalArgumentException("more than " + MAX_HASH_COUNT + " hashes in one fetch");
      }
    }

    private void encode(ByteWriter writer) {
      writer.writeVarLong(requestId);
      writer.writeList(subtrees, Fingerprint::encode);
      writer.writeList(definitions, Fingerprint::encode);
    }

    private static Fetch decode(ByteReader reader) {
      return new Fetch(
          reader.readVarLong(),
          reader.readList(Fingerprint::decode),
          reader.readList(Fingerprint::decode));
    }
  }

  /** One chunk of the requested objects. It is empty if the server has none of them. */
  record Fetched(long requestId, List<CatalogManifest> manifests, List<TableDefinition> definitions)
      implements TrackerMessage {
    private void encode(ByteWriter writer) {
      writer.writeVarLong(requestId);
      writer.writeList(manifests, CatalogManifest::encode);
      writer.writeList(definitions, TableDefinition::encode);
    }

    private static Fetched decode(ByteReader reader) {
      return new Fetched(
          reader.readVarLong(),
          reader.readList(CatalogManifest::decode),
          reader.readList(TableDefinition::decode));
    }
  }

  /**
   * A linearizable read of the schema index, which only a confirmed leader answers.
   *
   * @param table the name whose lineage to report, or the empty string
   */
  record Confirm(long requestId, String table) implements TrackerMessage {
    private void encode(ByteWriter writer) {
      writer.writeVarLong(requestId);
      writer.writeString(table);
    }

    private static Confirm decode(ByteReader reader) {
      return new Confirm(reader.readVarLong(), reader.readString());
    }
  }

  /** Every change saved before the {@link Confirm} was sent is at or before {@code schemaIndex}. */
  record Confirmed(long requestId, long schemaIndex, TableLineage lineage)
      implements TrackerMessage {
    private void encode(ByteWriter writer) {
      writer.writeVarLong(requestId);
      writer.writeVarLong(schemaIndex);
      lineage.encode(writer);
    }

    private static Confirmed decode(ByteReader reader) {
      return new Confirmed(reader.readVarLong(), reader.readVarLong(), TableLineage.decode(reader));
    }
  }
}
