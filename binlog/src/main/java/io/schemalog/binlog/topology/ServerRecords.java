package io.schemalog.binlog.topology;

import io.schemalog.agent.state.SystemRecords;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;
import io.schemalog.protocol.cluster.Address;
import io.schemalog.protocol.control.SystemRecord;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The records of a shard's MySQL servers by {@code server_uuid}. Thread-safe. */
public final class ServerRecords {
  /** The key of the system record in which the leader logs them. */
  public static final String KEY = "mysql/comparisons";

  /** The key of release 0.4.1. */
  private static final String LEGACY_KEY = "mysql/servers";

  private static final int FORMAT_VERSION = 1;

  private final Map<String, ServerRecord> records = new TreeMap<>();
  private final Map<String, GtidSet> errantSets = new TreeMap<>();

  /** The servers that replication has shown, and that the cluster file does not list. */
  private final Map<String, Address> discoveredServers = new TreeMap<>();

  /** The log entry with the first definitions to which {@link #baseline} belongs. */
  private long attachedIndex;

  /** What precedes those definitions or an upgrade, and is therefore never compared. */
  private GtidSet baseline = GtidSet.EMPTY;

  /** The server from which the last transactions were saved, or the empty string. */
  private String sourceUuid = "";

  /** Whether that server has all saved transactions, which its record does not list yet. */
  private boolean isFollowing;

  /**
   * Adds the records that a leader has logged. {@code saved} and {@code currentAttachedIndex}
   * describe the applied log, and replace what an earlier release has not recorded.
   */
  public synchronized void loadRecords(
      SystemRecords applied, GtidSet saved, long currentAttachedIndex) {
    SystemRecord logged = applied.find(KEY);
    if (logged == null) {
      attachedIndex = currentAttachedIndex;
      baseline = saved;
      loadLegacyRecords(applied.find(LEGACY_KEY));
    } else {
      decodeRecords(logged.value());
    }
  }

  /** Adds the records in a result of {@link #toBytes}. */
  public synchronized void decodeRecords(byte[] value) {
    ByteReader reader = new ByteReader(value);
    long version = reader.readVarLong();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException("record " + KEY + " has the unknown format " + version);
    }
    attachedIndex = reader.readVarLong();
    baseline = GtidSet.parse(reader.readString());
    sourceUuid = reader.readString();
    isFollowing = reader.readBoolean();
    for (int count = reader.readLength(); count > 0; count--) {
      records.put(reader.readString(), ServerRecord.decode(reader));
    }
    readErrantSets(reader);
    for (int count = reader.readLength(); count > 0; count--) {
      discoveredServers.put(reader.readString(), Address.parse(reader.readString()));
    }
  }

  private void loadLegacyRecords(@Nullable SystemRecord logged) {
    if (logged != null) {
      ByteReader reader = new ByteReader(logged.value());
      Map<String, LegacyServerRecord> legacy = new TreeMap<>();
      for (int count = reader.readLength(); count > 0; count--) {
        legacy.put(reader.readString(), LegacyServerRecord.decode(reader));
      }
      readErrantSets(reader);
      legacy.forEach(
          (uuid, record) -> records.put(uuid, record.convert(baseline, getErrantSet(uuid))));
    }
  }

  private void readErrantSets(ByteReader reader) {
    for (int count = reader.readLength(); count > 0; count--) {
      errantSets.put(reader.readString(), GtidSet.parse(reader.readString()));
    }
  }

  public synchronized byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(FORMAT_VERSION);
    writer.writeVarLong(attachedIndex);
    writer.writeString(baseline.toString());
    writer.writeString(sourceUuid);
    writer.writeBoolean(isFollowing);
    writer.writeList(
        records.entrySet(),
        (entry, _) -> {
          writer.writeString(entry.getKey());
          entry.getValue().encode(writer);
        });
    writer.writeList(
        errantSets.entrySet(),
        (entry, _) -> {
          writer.writeString(entry.getKey());
          writer.writeString(entry.getValue().toString());
        });
    writer.writeList(
        discoveredServers.entrySet(),
        (entry, _) -> {
          writer.writeString(entry.getKey());
          writer.writeString(entry.getValue().toString());
        });
    return writer.finish();
  }

  /** Returns the addresses of the unlisted servers by {@code server_uuid}. */
  public synchronized Map<String, Address> getDiscoveredServers() {
    return new TreeMap<>(discoveredServers);
  }

  /** Replaces any other server with that address. */
  synchronized void addDiscoveredServer(String uuid, Address address) {
    discoveredServers.values().remove(address);
    discoveredServers.put(uuid, address);
  }

  synchronized void removeDiscoveredServer(String uuid) {
    discoveredServers.remove(uuid);
  }

  /** Returns the server from which the last transactions were saved, or the empty string. */
  public synchronized String getSourceUuid() {
    return sourceUuid;
  }

  public synchronized GtidSet getBaseline() {
    return baseline;
  }

  /**
   * Exempts {@code attached} from comparisons, unless that was done for the entry {@code index}.
   * Known differences remain. What the server {@code uuid}, whose definitions were read, is known
   * to lack becomes a difference of the servers that have it.
   */
  public synchronized void setBaseline(long index, GtidSet attached, @Nullable String uuid) {
    if (index == attachedIndex) {
      return;
    }
    attachedIndex = index;
    baseline = attached;
    ServerRecord source = uuid == null ? ServerRecord.EMPTY : getRecord(uuid);
    GtidSet lacked = source.missing().intersect(source.compared()).intersect(attached);
    records.replaceAll((_, record) ->
        record
            .removeResults(record.missing().intersect(lacked))
            .addDivergent(lacked.intersect(record.getVerifiedSet())));
    if (uuid != null) {
      // Without a mark, the server's binary log is accepted as it is now.
      records.remove(uuid);
    }
    records.replaceAll((_, record) -> record.addCompared(attached.subtract(record.missing())));
  }

  /**
   * Makes the server {@code uuid}, which has all of {@code saved}, the reference of the
   * comparisons. The results for unsaved transactions were relative to the former one.
   */
  public synchronized void startFollowing(String uuid, GtidSet saved) {
    if (!uuid.equals(sourceUuid)) {
      GtidSet unchanged = saved.addAll(getRecord(uuid).getVerifiedSet());
      records.replaceAll((other, record) ->
          record.retainResults(unchanged.addAll(record.getVerifiedSet().selectOrigin(other))));
    }
    sourceUuid = uuid;
    isFollowing = true;
  }

  /** {@code saved} must cover everything that was read from the followed server. */
  public synchronized void stopFollowing(GtidSet saved) {
    if (isFollowing) {
      updateRecord(sourceUuid, record -> record.addCompared(saved));
      isFollowing = false;
    }
  }

  /** Returns the transactions that the server is known to have as they are in {@code saved}. */
  public synchronized GtidSet getVerifiedSet(String uuid, GtidSet saved) {
    ServerRecord record = getRecord(uuid);
    return ((isFollowing && uuid.equals(sourceUuid)) ? record.addCompared(saved) : record)
        .getVerifiedSet();
  }

  /** Returns the value of {@link Topology.Observation#errantSet}. */
  synchronized GtidSet getErrantSet(String uuid) {
    return errantSets.getOrDefault(uuid, GtidSet.EMPTY);
  }

  synchronized void setErrantSet(String uuid, GtidSet set) {
    errantSets.compute(uuid, (_, _) -> set.isEmpty() ? null : set);
  }

  public synchronized boolean hasRecord(String uuid) {
    return records.containsKey(uuid);
  }

  public synchronized ServerRecord getRecord(String uuid) {
    return records.getOrDefault(uuid, ServerRecord.EMPTY);
  }

  public synchronized void updateRecord(String uuid, UnaryOperator<ServerRecord> update) {
    records.put(uuid, update.apply(getRecord(uuid)));
  }

  /** Removes the servers other than {@code uuids}, except those with a known difference. */
  public synchronized void retainServers(Collection<String> uuids) {
    errantSets.keySet().retainAll(uuids);
    records
        .entrySet()
        .removeIf(entry ->
            !uuids.contains(entry.getKey()) && entry.getValue().getDifferentSet().isEmpty());
  }
}
