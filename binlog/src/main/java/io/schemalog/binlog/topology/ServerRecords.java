package io.schemalog.binlog.topology;

import io.schemalog.agent.state.SystemRecords;
import io.schemalog.binlog.source.GtidSet;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.control.SystemRecord;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** The records of a shard's MySQL servers by {@code server_uuid}. Thread-safe. */
public final class ServerRecords {
  /** The key of the system record in which the leader logs them. */
  public static final String KEY = "mysql/servers";

  private final Map<String, ServerRecord> records = new TreeMap<>();
  private final Map<String, GtidSet> errantSets = new TreeMap<>();

  /**
   * For each origin, the last DDL that a server has skipped and was seen to have applied anyway.
   */
  private final Map<String, GtidSet> separateDdlSets = new TreeMap<>();

  /**
   * The tables that a server has altered at another position than the primary, until their rows are
   * compared.
   */
  private final Set<RearrangedTable> rearrangedTables = new LinkedHashSet<>();

  /** {@code gtid} is the statement that only one of the two servers has logged. */
  public record RearrangedTable(String uuid, String table, Gtid gtid) {}

  /** Adds the records that a leader has logged. */
  public synchronized void loadRecords(SystemRecords applied) {
    SystemRecord logged = applied.find(KEY);
    if (logged != null) {
      ByteReader reader = new ByteReader(logged.value());
      for (int count = reader.readLength(); count > 0; count--) {
        records.put(reader.readString(), ServerRecord.decode(reader));
      }
      readSets(reader, errantSets);
      if (reader.remaining() > 0) {
        rearrangedTables.addAll(
            reader.readList(_ ->
                new RearrangedTable(
                    reader.readString(), reader.readString(), Gtid.decode(reader))));
      }
      readSets(reader, separateDdlSets);
    }
  }

  private static void readSets(ByteReader reader, Map<String, GtidSet> sets) {
    for (int count = reader.remaining() == 0 ? 0 : reader.readLength(); count > 0; count--) {
      sets.put(reader.readString(), GtidSet.parse(reader.readString()));
    }
  }

  private static void writeSets(Map<String, GtidSet> sets, ByteWriter writer) {
    writer.writeList(
        sets.entrySet(),
        (entry, _) -> {
          writer.writeString(entry.getKey());
          writer.writeString(entry.getValue().toString());
        });
  }

  public synchronized void addSeparateDdl(String uuid, Gtid gtid) {
    separateDdlSets.put(
        uuid, separateDdlSets.getOrDefault(uuid, GtidSet.EMPTY).add(gtid).selectLatest(1));
  }

  public synchronized boolean isSeparateDdl(String uuid, Gtid gtid) {
    return separateDdlSets.getOrDefault(uuid, GtidSet.EMPTY).contains(gtid);
  }

  public synchronized void addRearrangedTable(RearrangedTable table) {
    rearrangedTables.add(table);
  }

  public synchronized void removeRearrangedTables(List<RearrangedTable> tables) {
    tables.forEach(rearrangedTables::remove);
  }

  public synchronized List<RearrangedTable> listRearrangedTables(String uuid) {
    return rearrangedTables.stream().filter(table -> table.uuid().equals(uuid)).toList();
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
    separateDdlSets.keySet().retainAll(uuids);
    rearrangedTables.removeIf(table -> !uuids.contains(table.uuid()));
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
    writeSets(errantSets, writer);
    writer.writeList(
        rearrangedTables,
        (table, _) -> {
          writer.writeString(table.uuid());
          writer.writeString(table.table());
          table.gtid().encode(writer);
        });
    writeSets(separateDdlSets, writer);
    return writer.finish();
  }
}
