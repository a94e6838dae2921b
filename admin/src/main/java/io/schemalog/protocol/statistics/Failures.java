package io.schemalog.protocol.statistics;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The statements on the same tables that got the same error.
 *
 * @param shards those on which a statement of one shard got it; not modified
 */
public record Failures(List<String> tables, long count, BitSet shards, Execution latest) {
  public int getErrorNumber() {
    return latest.errorNumber();
  }

  public List<Integer> listShards() {
    return shards.stream().boxed().toList();
  }

  /** Returns the {@code limit} most frequent of the sums of {@code parts}. */
  public static List<Failures> merge(Collection<Failures> parts, int limit) {
    Map<List<Object>, Failures> sums = new HashMap<>();
    parts.forEach(
        part -> sums.merge(List.of(part.tables, part.getErrorNumber()), part, Failures::add));
    return sums.values().stream()
        .sorted(Comparator.comparingLong(Failures::count).reversed())
        .limit(limit)
        .toList();
  }

  private Failures add(Failures other) {
    BitSet union = (BitSet) shards.clone();
    union.or(other.shards);
    return new Failures(
        tables,
        count + other.count,
        union,
        latest.getEndMillis() >= other.latest.getEndMillis() ? latest : other.latest);
  }

  void encode(ByteWriter writer) {
    writer.writeStrings(tables);
    writer.writeVarLong(count);
    writer.writeBytes(shards.toByteArray());
    latest.encode(writer);
  }

  static Failures decode(ByteReader reader) {
    return new Failures(
        reader.readStrings(),
        reader.readVarLong(),
        BitSet.valueOf(reader.readBytes()),
        Execution.decode(reader));
  }
}
