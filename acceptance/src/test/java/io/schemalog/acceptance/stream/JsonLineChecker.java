package io.schemalog.acceptance.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.schemalog.acceptance.stream.GeneratedLog.Version;
import io.schemalog.catalog.Column;
import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.value.TextWriter;
import io.schemalog.codec.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Compares the JSON lines of a {@link GeneratedLog} with the text that their positions determine,
 * which is cheaper than parsing them. Thread-safe.
 */
final class JsonLineChecker {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String POSITION = "\"position\":\"";
  private static final String REVISION = "\"revision\":";

  /** Each line ends with a time of 13 digits and two braces. */
  private static final int TRAILER_LENGTH = 15;

  /** The text before each value of an image, and that after the position in the source. */
  private record Fragments(byte[][] members, byte[] table, byte[] fingerprint) {}

  private final GeneratedLogChecker checker;
  private final Map<Long, Fragments> fragmentsByIndex = new ConcurrentHashMap<>();

  JsonLineChecker(GeneratedLogChecker checker) {
    this.checker = checker;
  }

  /** Checks the content of whole {@code lines}, and returns their positions. */
  List<LogPosition> checkLines(byte[] lines, int length) {
    // In this charset each byte is one character, and searches are vectorized.
    String text = new String(lines, 0, length, ISO_8859_1);
    List<LogPosition> positions = new ArrayList<>();
    ByteWriter expected = new ByteWriter();
    for (int start = 0, end; start < length; start = end + 1) {
      end = text.indexOf('\n', start);
      int offset = text.lastIndexOf(POSITION, end) + POSITION.length();
      LogPosition position = LogPosition.parse(text.substring(offset, text.indexOf('"', offset)));
      positions.add(position);
      if (position.index() > checker.log.entryCount) {
        continue;
      }
      Version version = checker.log.getVersion(position.shard(), position.index());
      if (version.index() == position.index()
          ? !isExpectedChange(text.substring(start, end), version)
          : !isExpectedRow(lines, text, start, end, position, version, expected)) {
        throw new AssertionError(
            "expected an event of " + version + ", found " + text.substring(start, end));
      }
    }
    return positions;
  }

  private static boolean isExpectedChange(String line, Version version) {
    try {
      JsonNode change = MAPPER.readTree(line).at("/tableChanges/0");
      return change.path("name").asText().equals(version.name())
          && change
              .at("/table/columns")
              .findValuesAsText("name")
              .equals(version.definition().columns().stream().map(Column::name).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isExpectedRow(
      byte[] lines,
      String text,
      int start,
      int end,
      LogPosition position,
      Version version,
      ByteWriter expected) {
    Fragments fragments =
        fragmentsByIndex.computeIfAbsent(version.index(), _ -> createFragments(version));
    long key = checker.getKey(position);
    boolean isInsert = text.startsWith("{\"before\":null", start);
    expected.clear();
    append("{\"before\":", expected);
    if (isInsert) {
      append("null", expected);
    } else {
      int offset = text.indexOf(REVISION, start) + REVISION.length();
      long revision = Long.parseLong(text, offset, text.indexOf(',', offset), 10);
      appendImage(version, fragments, key, revision, expected);
    }
    append(",\"after\":", expected);
    appendImage(version, fragments, key, position.index(), expected);
    append(isInsert ? ",\"op\":\"c\",\"ts_ms\":" : ",\"op\":\"u\",\"ts_ms\":", expected);
    int timeOffset = Math.min(start + expected.size(), end);
    expected.writeRaw(lines, timeOffset, Math.min(13, end - timeOffset));
    String id = position.toString();
    append(",\"key\":{\"id\":" + key + "},\"transaction\":{\"id\":\"" + id, expected);
    expected.writeRaw(fragments.table());
    append(position.shard() + "," + POSITION + id, expected);
    expected.writeRaw(fragments.fingerprint());
    return Arrays.equals(expected.array(), 0, expected.size(), lines, start, end - TRAILER_LENGTH);
  }

  private void appendImage(
      Version version, Fragments fragments, long key, long revision, ByteWriter output) {
    List<Column> columns = version.definition().columns();
    for (int ordinal = 0; ordinal < columns.size(); ordinal++) {
      Column column = columns.get(ordinal);
      output.writeRaw(fragments.members()[ordinal]);
      if (checker.log.isNull(version, column, revision)) {
        append("null", output);
      } else {
        appendValue(column, GeneratedLog.computeValue(version, column, key, revision), output);
      }
    }
    output.writeByte('}');
  }

  private static void appendValue(Column column, long value, ByteWriter output) {
    switch (column.type().kind()) {
      case INT, BIGINT -> {
        TextWriter.writeLong(value, output);
        return;
      }
      default -> output.writeByte('"');
    }
    switch (column.type().kind()) {
      case DECIMAL -> TextWriter.writeDecimal(value, column.type().scale(), output);
      case DATETIME -> TextWriter.writeDateTime(value, 0, 'T', output);
      default -> {
        output.writeRaw(GeneratedLog.TEXT_PREFIX);
        TextWriter.writeLong(value, output);
      }
    }
    output.writeByte('"');
  }

  private static Fragments createFragments(Version version) {
    byte[][] members =
        version.definition().columns().stream()
            .map(column -> (",\"" + column.name() + "\":").getBytes(UTF_8))
            .toArray(byte[][]::new);
    members[0][0] = '{';
    return new Fragments(
        members,
        ("\",\"last\":true},\"source\":{\"db\":\"orders\",\"table\":\""
                + version.name()
                + "\",\"shard\":")
            .getBytes(UTF_8),
        ("\",\"row\":0,\"fingerprint\":\"" + version.definition().fingerprint() + "\",\"ts_ms\":")
            .getBytes(UTF_8));
  }

  private static void append(String text, ByteWriter output) {
    output.writeRaw(text.getBytes(ISO_8859_1));
  }
}
