package io.schemalog.binlog.topology;

import io.schemalog.agent.state.SystemRecords;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.control.SystemRecord;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The records of a shard's MySQL servers by {@code server_uuid}. Thread-safe. */
public final class ServerRecords {
  /** The key of the system record in which the leader logs them. */
  public static final String KEY = "mysql/servers";

  private final Map<String, ServerRecord> records = new TreeMap<>();
  private final Map<String, GtidSet> errantSets = new TreeMap<>();

  /** Adds the records that a leader has logged. */
  public synchronized void loadRecords(SystemRecords applied) {
    SystemRecord logged = applied.find(KEY);
    if (logged != null) {
      ByteReader reader = new ByteReader(logged.value());
      for (int count = reader.readLength(); count > 0; count--) {
        records.put(reader.readString(), ServerRecord.decode(reader));
      }
      for (int count = reader.remaining() == 0 ? 0 : reader.readLength(); count > 0; count--) {
        errantSets.put(reader.readString(), GtidSet.parse(reader.readString()));
      }
    }
  }

  /** Returns the value of {@link Topology.Observation#errantSet}. */
  synchronized GtidSet getErrantSet(String uuid) {
    return errantSets.getOrDefault(uuid, GtidSet.EMPTY);
  }

  synchronized void setErrantSet(String uuid, GtidSet set) {
    errantSets.compute(uuid, (_, _) -> set.isEmpty() ? null : set);
  }

  public synchronized ServerRecord getRecord(String uuid) {
    return records.getOrDefault(uuid, ServerRecord.EMPTY);
  }

  public synchronized void updateRecord(String uuid, UnaryOperator<ServerRecord> update) {
    records.put(uuid, update.apply(getRecord(uuid)));
    records.remove(uuid, ServerRecord.EMPTY);
  }

  synchronized void updateAllRecords(UnaryOperator<ServerRecord> update) {
    records.replaceAll((_, record) -> update.apply(record));
  }

  public synchronized boolean hasLogFiles() {
    return records.values().stream().anyMatch(record -> record.logFile() != null);
  }

  /** Removes the servers other than {@code uuids}, except those that need a rebuild. */
  public synchronized void retainServers(Collection<String> uuids) {
    errantSets.keySet().retainAll(uuids);
    records
        .entrySet()
        .removeIf(
            entry -> !uuids.contains(entry.getKey()) && entry.getValue().findProblem() == null);
  }

  public synchronized byte[] toBytes() {
    ByteWriter writer = new ByteWriter();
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
    return writer.finish();
  }
}
