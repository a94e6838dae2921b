package io.schemalog.kafka.shard;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * The types with which a sink may have created its columns from a shard's records.
 *
 * @param entries oldest first
 */
public record SentTypes(List<Entry> entries) {
  static final SentTypes EMPTY = new SentTypes(List.of());

  /** Bounds an offset, which Connect rewrites at every commit. */
  private static final int MAX_ENTRY_COUNT = 1000;

  /** {@code isAccepted} is whether the sinks are known to have a wider column than {@code type}. */
  public record Entry(String table, String column, String type, boolean isAccepted) {
    public Entry withAccepted(boolean accepted) {
      return new Entry(table, column, type, accepted);
    }

    private void encode(ByteWriter writer) {
      List.of(table, column, type).forEach(writer::writeString);
      writer.writeBoolean(isAccepted);
    }

    private static Entry decode(ByteReader reader) {
      return new Entry(
          reader.readString(), reader.readString(), reader.readString(), reader.readBoolean());
    }
  }

  /** An accepted entry replaces the equal one that is not. */
  SentTypes withEntries(Collection<Entry> added) {
    SequencedSet<Entry> updated = new LinkedHashSet<>(entries);
    for (Entry entry : added) {
      Entry accepted = entry.withAccepted(true);
      updated.remove(entry.withAccepted(false));
      updated.addLast(updated.contains(accepted) ? accepted : entry);
    }
    return new SentTypes(
        updated.stream().skip(Math.max(0, updated.size() - MAX_ENTRY_COUNT)).toList());
  }

  String format() {
    if (entries.isEmpty()) {
      return "";
    }
    ByteWriter writer = new ByteWriter();
    writer.writeList(entries, Entry::encode);
    return Base64.getEncoder()
        .encodeToString(
            readAllBytes(new DeflaterInputStream(new ByteArrayInputStream(writer.toByteArray()))));
  }

  static SentTypes parse(String text) {
    if (text.isEmpty()) {
      return EMPTY;
    }
    var compressed = new ByteArrayInputStream(Base64.getDecoder().decode(text));
    return new SentTypes(
        new ByteReader(readAllBytes(new InflaterInputStream(compressed))).readList(Entry::decode));
  }

  private static byte[] readAllBytes(InputStream input) {
    try (input) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new IllegalArgumentException("the field sent_types of an offset is damaged", e);
    }
  }
}
