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
 * @param shapeCount the executions of the shapes that got it, in the periods in which they did
 * @param ageMillis the time since the latest, by its own router's clock
 */
public record Failures(
    List<String> tables,
    long count,
    long shapeCount,
    BitSet shards,
    Execution latest,
    long ageMillis) {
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
        shapeCount + other.shapeCount,
        union,
        ageMillis <= other.ageMillis ? latest : other.latest,
        Math.min(ageMillis, other.ageMillis));
  }

  void encode(ByteWriter writer) {
    writer.writeStrings(tables);
    writer.writeVarLong(count);
    writer.writeVarLong(shapeCount);
    writer.writeBytes(shards.toByteArray());
    latest.encode(writer);
    writer.writeVarLong(ageMillis);
  }

  static Failures decode(ByteReader reader) {
    return new Failures(
        reader.readStrings(),
        reader.readVarLong(),
        reader.readVarLong(),
        BitSet.valueOf(reader.readBytes()),
        Execution.decode(reader),
        reader.readVarLong());
  }
}
