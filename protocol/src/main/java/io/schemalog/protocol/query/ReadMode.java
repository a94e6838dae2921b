package io.schemalog.protocol.query;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.MalformedDataException;

/**
 * How current a read must be. Autocommit writes and REPEATABLE READ transactions use {@link
 * #READ_INDEX}.
 */
public enum ReadMode {
  /** Any server that is not recovering answers from the state it has applied. */
  REPLICA(0),
  /** The primary answers after a majority has confirmed that it still leads. */
  READ_INDEX(1),

  /** As {@link #READ_INDEX}, in a transaction in which each plain SELECT has its own snapshot. */
  READ_COMMITTED(3),
  /**
   * Any recovered server returns rows with its membership as their term, unless an entry of its log
   * that it or the primary may not have applied could change them. They are linearizable only if
   * another server returns the same rows and term, and both were asked after the statement arrived
   * at the router.
   */
  QUORUM(4);

  private final int tag;

  ReadMode(int tag) {
    this.tag = tag;
  }

  void encode(ByteWriter writer) {
    writer.writeByte(tag);
  }

  static ReadMode decode(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case 0 -> REPLICA;
      case 1 -> READ_INDEX;

      case 3 -> READ_COMMITTED;
      case 4 -> QUORUM;
      default -> throw new MalformedDataException("unknown read mode " + tag);
    };
  }
}
