package io.schemalog.rollout;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.sql.ddl.render.HistoryErrors.Difference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** SQL that the history omits of each of {@code parts}, on each of {@code shards}. */
record ShardClauses(String sql, List<Integer> shards, List<Difference> parts) {
  /** Groups the shards of each part's SQL, so that equal shards and tables store it once. */
  static List<ShardClauses> groupClauses(Map<Map.Entry<Difference, String>, BitSet> shards) {
    Map<Map.Entry<String, BitSet>, ShardClauses> groups = new HashMap<>();
    shards.forEach((clause, set) ->
        groups
            .computeIfAbsent(
                Map.entry(clause.getValue(), set),
                _ ->
                    new ShardClauses(
                        clause.getValue(), set.stream().boxed().toList(), new ArrayList<>()))
            .parts()
            .add(clause.getKey()));
    return List.copyOf(groups.values());
  }

  void encode(ByteWriter writer) {
    writer.writeString(sql);
    writer.writeList(shards, (shard, _) -> writer.writeVarInt(shard));
    encodeParts(parts, writer);
  }

  static ShardClauses decode(ByteReader reader) {
    return new ShardClauses(
        reader.readString(), reader.readList(ByteReader::readVarInt), decodeParts(reader));
  }

  static void encodeParts(List<Difference> parts, ByteWriter writer) {
    writer.writeList(
        parts,
        (difference, _) -> {
          writer.writeString(difference.table());
          writer.writeString(difference.part());
          writer.writeInt(difference.recordedHash());
        });
  }

  static List<Difference> decodeParts(ByteReader reader) {
    return reader.readList(
        _ -> new Difference(reader.readString(), reader.readString(), reader.readInt()));
  }
}
