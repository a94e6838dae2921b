package io.schemalog.router.merge;

import io.schemalog.mysql.wire.PacketWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** Copies the rows of shards with equal columns as they arrive, without decoding them. */
final class Concatenation {
  private final Queue<ShardReply> unfinished;

  Concatenation(List<ShardReply> replies) {
    this.unfinished = new ArrayDeque<>(replies);
  }

  /** Returns false if no shard has a row now. */
  boolean tryCopyRow(PacketWriter output) {
    for (int remaining = unfinished.size(); remaining > 0; remaining--) {
      ShardReply reply = unfinished.element();
      byte[] payload = reply.readRow();
      if (payload != null) {
        output.beginPacket().writeBytes(payload).endPacket();
        return true;
      }
      unfinished.remove();
      if (!reply.isExhausted()) {
        unfinished.add(reply);
      }
    }
    return false;
  }

  boolean isExhausted() {
    return unfinished.isEmpty();
  }
}
