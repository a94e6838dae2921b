package io.schemalog.binlog.source;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.protocol.change.Gtid;
import io.schemalog.protocol.change.SourceRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saved transactions, besides the last, by which a fork is detected. A restore loses the latest
 * transactions of each originating server, so those are the ones to compare. Immutable.
 *
 * @param transactions for each originating server, its last transaction and its last with an effect
 */
public record Anchors(List<Anchor> transactions) {
  public static final Anchors EMPTY = new Anchors(List.of());

  /**
   * One saved transaction.
   *
   * @param hasEffect whether it is known to have changed rows or tables of the database
   */
  public record Anchor(Gtid gtid, long commitMicros, boolean hasEffect) {
    private static final int UUID_LENGTH = 36;

    /** Returns whether {@code other} originated on the same server, with any tag. */
    public boolean hasOrigin(@Nullable Gtid other) {
      return other != null && gtid.source().regionMatches(0, other.source(), 0, UUID_LENGTH);
    }
  }

  Anchors advance(SourceRecord record) {
    boolean hasEffect = record.change() != null || !record.batches().isEmpty();
    List<Anchor> advanced = new ArrayList<>(transactions);
    advanced.removeIf(
        anchor -> anchor.hasOrigin(record.gtid()) && (hasEffect || !anchor.hasEffect()));
    advanced.add(new Anchor(record.gtid(), record.commitMicros(), hasEffect));
    return new Anchors(advanced);
  }

  void encode(ByteWriter writer) {
    writer.writeList(
        transactions,
        (anchor, _) -> {
          anchor.gtid().encode(writer);
          writer.writeVarLong(anchor.commitMicros());
          writer.writeBoolean(anchor.hasEffect());
        });
    // Only release 0.4.1 used this flag.
    writer.writeBoolean(true);
  }

  /** Returns {@code absent} if {@code reader} is at its end. */
  static Anchors decode(ByteReader reader, Anchors absent) {
    if (reader.remaining() == 0) {
      return absent;
    }
    List<Anchor> transactions =
        reader.readList(
            _ -> new Anchor(Gtid.decode(reader), reader.readVarLong(), reader.readBoolean()));
    var _ = reader.readBoolean();
    return new Anchors(transactions);
  }
}
