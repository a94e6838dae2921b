package io.schemalog.agent.state;

import io.schemalog.catalog.LogPosition;
import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.util.List;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/** Where and when the latest terms of the log began, also if that is pruned. Immutable. */
public final class TermHistory {
  static final TermHistory EMPTY = new TermHistory(List.of());
  static final int MAX_TERM_COUNT = 4096;

  /**
   * The first entry of a term.
   *
   * @param previousMillis at most the timestamp of the entry before it
   */
  record TermStart(long term, long index, long previousMillis, long timeMillis) {
    private void encode(ByteWriter writer) {
      writer.writeVarLong(term);
      writer.writeVarLong(index);
      writer.writeSignedVarLong(previousMillis);
      writer.writeSignedVarLong(timeMillis);
    }

    private static TermStart decode(ByteReader reader) {
      return new TermStart(
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readSignedVarLong(),
          reader.readSignedVarLong());
    }
  }

  private final PVector<TermStart> starts;

  private TermHistory(List<TermStart> starts) {
    this.starts = TreePVector.from(starts);
  }

  TermHistory add(TermStart start) {
    return new TermHistory((starts.size() < MAX_TERM_COUNT ? starts : starts.minus(0)).plus(start));
  }

  /**
   * Returns whether the entry at the applied index {@code position.index()} has {@code
   * position.term()}, and false if that entry precedes the known terms.
   */
  public boolean contains(LogPosition position) {
    long term = -1;
    for (TermStart start : starts) {
      if (start.index() <= position.index()) {
        term = start.term();
      }
    }
    return term == position.term();
  }

  /**
   * Returns the time of the entry before a term's first one, if {@code timeMillis} lies between the
   * two, and otherwise {@code timeMillis}. No leader has watched the clock in between.
   */
  public long findLastObservedMillis(long timeMillis) {
    return starts.stream()
        .filter(start -> start.previousMillis() < timeMillis && timeMillis < start.timeMillis())
        .mapToLong(TermStart::previousMillis)
        .findFirst()
        .orElse(timeMillis);
  }

  void encode(ByteWriter writer) {
    writer.writeList(starts, TermStart::encode);
  }

  static TermHistory decode(ByteReader reader) {
    return new TermHistory(reader.readList(TermStart::decode));
  }
}
