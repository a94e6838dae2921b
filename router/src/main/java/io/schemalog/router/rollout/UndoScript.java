package io.schemalog.router.rollout;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.sql.ddl.Revert;
import java.util.List;

/** For shards that had equal definitions before a rollout, what undoes each of its statements. */
record UndoScript(List<Integer> shards, List<Revert> reverts) {
  void encode(ByteWriter writer) {
    writer.writeList(shards, (shard, output) -> output.writeVarInt(shard));
    writer.writeList(
        reverts,
        (revert, output) -> {
          output.writeStrings(revert.statements());
          output.writeStrings(revert.notes());
        });
  }

  static UndoScript decode(ByteReader reader) {
    return new UndoScript(
        reader.readList(ByteReader::readVarInt),
        reader.readList(input -> new Revert(input.readStrings(), input.readStrings())));
  }
}
