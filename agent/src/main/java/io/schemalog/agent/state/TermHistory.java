package io.schemalog.agent.state;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.replication.ReplicatedLog;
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

  /** Returns the term of the applied entry at {@code index}, unless it precedes the known terms. */
  public long findTerm(long index) {
    long term = ReplicatedLog.NO_TERM;
    for (TermStart start : starts) {
      if (start.index() <= index) {
        term = start.term();
      }
    }
    return term;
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
