package io.schemalog.protocol.statistics;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.Collection;
import java.util.List;

/**
 * The executions of one statement shape, or of all statements on one table.
 *
 * @param name the shape's text, or the table's name
 * @param latency of all executions, from their arrival at the router to their reply; not modified
 */
public record Summary(
    long id,
    String name,
    List<String> tables,
    double perSecond,
    long errorCount,
    long totalMicros,
    LatencyDistribution latency) {
  public long count() {
    return latency.getCount();
  }

  /** Returns the sum of {@code parts}, under the given identity. */
  public static Summary sum(long id, String name, List<String> tables, Collection<Summary> parts) {
    LatencyDistribution latency = new LatencyDistribution();
    double perSecond = 0;
    long errorCount = 0;
    long totalMicros = 0;
    for (Summary part : parts) {
      latency.addAll(part.latency);
      perSecond += part.perSecond;
      errorCount += part.errorCount;
      totalMicros += part.totalMicros;
    }
    return new Summary(id, name, tables, perSecond, errorCount, totalMicros, latency);
  }

  /** Returns the sum of {@code parts}, which have one id. */
  public static Summary sum(List<Summary> parts) {
    Summary first = parts.getFirst();
    return sum(first.id, first.name, first.tables, parts);
  }

  void encode(ByteWriter writer) {
    writer.writeLong(id);
    writer.writeString(name);
    writer.writeStrings(tables);
    writer.writeLong(Double.doubleToLongBits(perSecond));
    writer.writeVarLong(errorCount);
    writer.writeVarLong(totalMicros);
    latency.encode(writer);
  }

  static Summary decode(ByteReader reader) {
    return new Summary(
        reader.readLong(),
        reader.readString(),
        reader.readStrings(),
        Double.longBitsToDouble(reader.readLong()),
        reader.readVarLong(),
        reader.readVarLong(),
        LatencyDistribution.decode(reader));
  }
}
