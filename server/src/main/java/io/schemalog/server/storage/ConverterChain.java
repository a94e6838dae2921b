package io.schemalog.server.storage;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.row.RowConverter;
import org.jspecify.annotations.Nullable;

/**
 * The changes that one table's stored rows have yet to go through, newest first. Besides its
 * predecessor, each link has a skew-binary jump pointer with the composed converter that spans the
 * jump. So appending composes at most two converters, and any row format is a logarithmic number of
 * links away. Immutable. See journal/cost-of-versions.md.
 */
final class ConverterChain {
  /** A pointer to an older link, with the converter from that link's definition. */
  private record Edge(ConverterChain source, RowConverter converter) {}

  /** The format of the rows that are written in this link's definition. It never decreases. */
  private final int formatNumber;

  private final int length;
  private final long retainedBytes;
  private final @Nullable Edge previous;
  private final @Nullable Edge jump;

  /** Starts a chain for a table whose rows all have the given format. */
  ConverterChain(int formatNumber) {
    this(formatNumber, 0, null, null);
  }

  private ConverterChain(
      int formatNumber, int length, @Nullable Edge previous, @Nullable Edge jump) {
    this.formatNumber = formatNumber;
    this.length = length;
    this.previous = previous;
    this.jump = jump;
    this.retainedBytes =
        previous == null
            ? 0
            : previous.source().retainedBytes + previous.converter().estimateHeapBytes();
  }

  int getLength() {
    return length;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  ConverterChain append(RowConverter change, int nextFormatNumber, ConverterCache converters) {
    if (previous != null && nextFormatNumber == formatNumber) {
      // Conversions start at the last link of a format, so the new link replaces this one.
      return previous
          .source()
          .append(
              converters.concatenate(previous.converter(), change), nextFormatNumber, converters);
    }
    Edge step = new Edge(this, change);
    Edge nextJump = step;
    if (jump != null) {
      ConverterChain middle = jump.source();
      Edge older = middle.jump;
      if (older != null && length - middle.length == middle.length - older.source().length) {
        RowConverter both = converters.concatenate(older.converter(), jump.converter());
        nextJump = new Edge(older.source(), converters.concatenate(both, change));
      }
    }
    return new ConverterChain(nextFormatNumber, length + 1, step, nextJump);
  }

  /** Returns the converter to the newest definition from the last one of an older format. */
  RowConverter composeFrom(int oldFormatNumber) {
    RowConverter composed = null;
    ConverterChain link = this;
    while (link.formatNumber > oldFormatNumber && link.jump != null) {
      Edge edge =
          link.jump.source().formatNumber > oldFormatNumber
              ? link.jump
              : requireNonNull(link.previous);
      composed = composed == null ? edge.converter() : edge.converter().andThen(composed);
      link = edge.source();
    }
    if (composed == null || link.formatNumber != oldFormatNumber) {
      throw new IllegalStateException("a stored row has unknown format " + oldFormatNumber);
    }
    return composed;
  }
}
