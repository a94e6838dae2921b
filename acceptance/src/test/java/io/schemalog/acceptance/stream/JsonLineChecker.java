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
  private static final byte[] POSITION_MEMBER = toBytes("," + POSITION);
  private static final byte[] INSERT_PREFIX = toBytes("{\"before\":null");
  private static final byte[] BEFORE = toBytes("{\"before\":");
  private static final byte[] AFTER = toBytes(",\"after\":");
  private static final byte[] NULL = toBytes("null");
  private static final byte[] INSERT = toBytes(",\"op\":\"c\",\"ts_ms\":");
  private static final byte[] UPDATE = toBytes(",\"op\":\"u\",\"ts_ms\":");
  private static final byte[] KEY = toBytes(",\"key\":{\"id\":");
  private static final byte[] TRANSACTION = toBytes("},\"transaction\":{\"id\":\"");
  private static final int TIME_LENGTH = 13;

  /** Each line ends with a time and two braces. */
  private static final int TRAILER_LENGTH = TIME_LENGTH + 2;

  /** A row's position starts at least this far before the end of its line. */
  private static final int MIN_POSITION_DISTANCE = 96;

  /** One version's columns, and its fixed text: each member's name, the table, the fingerprint. */
  private record Template(Column[] columns, byte[] text, int[] offsets) {
    void append(int part, ByteWriter output) {
      output.writeRaw(text, offsets[part], offsets[part + 1] - offsets[part]);
    }
  }

  private final GeneratedLogChecker checker;
  private final Map<Long, Template> templatesByIndex = new ConcurrentHashMap<>();

  JsonLineChecker(GeneratedLogChecker checker) {
    this.checker = checker;
  }

  /** Checks the content of whole {@code lines}, and returns their positions. */
  List<LogPosition> checkLines(byte[] lines, int length) {
    List<LogPosition> positions = new ArrayList<>();
    Chunk chunk = new Chunk(lines, length);
    for (int start = 0, end; start < length; start = end + 1) {
      end = chunk.text.indexOf('\n', start);
      positions.add(chunk.checkLine(start, end));
    }
    return positions;
  }

  /** The lines of one call, and its working memory. */
  private final class Chunk {
    private final byte[] lines;

    /** In this charset each byte is one character, and searches are vectorized. */
    private final String text;

    private final ByteWriter expected = new ByteWriter(2048);
    private final int[] memberOffsets = new int[GeneratedLog.COLUMN_COUNT + 1];
    private int numberEnd;

    Chunk(byte[] lines, int length) {
      this.lines = lines;
      this.text = new String(lines, 0, length, ISO_8859_1);
    }

    LogPosition checkLine(int start, int end) {
      int searchOffset = hasPrefix(BEFORE, start) ? end - MIN_POSITION_DISTANCE : end;
      int offset = text.lastIndexOf(POSITION, searchOffset) + POSITION.length();
      LogPosition position =
          new LogPosition(
              (int) readNumber(offset), readNumber(numberEnd + 1), readNumber(numberEnd + 1));
      if (position.index() <= checker.log.entryCount) {
        Version version = checker.log.getVersion(position.shard(), position.index());
        if (version.index() == position.index()
            ? !isExpectedChange(text.substring(start, end), version)
            : !isExpectedRow(start, end, position, version)) {
          throw new AssertionError(
              "expected an event of " + version + ", found " + text.substring(start, end));
        }
      }
      return position;
    }

    private boolean isExpectedRow(int start, int end, LogPosition position, Version version) {
      Template template = templatesByIndex.get(version.index());
      if (template == null) {
        template = templatesByIndex.computeIfAbsent(version.index(), _ -> createTemplate(version));
      }
      long key = checker.getKey(position);
      expected.clear();
      if (hasPrefix(INSERT_PREFIX, start)) {
        expected.writeRaw(INSERT_PREFIX);
        expected.writeRaw(AFTER);
        appendImage(version, template, key, position.index());
        expected.writeRaw(INSERT);
      } else {
        // The revision follows the key, in the second member.
        long revision = readNumber(text.indexOf(':', text.indexOf(',', start)) + 1);
        expected.writeRaw(BEFORE);
        appendImage(version, template, key, revision);
        expected.writeRaw(AFTER);
        appendUpdatedImage(version, template, key, revision, position.index());
        expected.writeRaw(UPDATE);
      }
      int timeOffset = Math.min(start + expected.size(), end);
      expected.writeRaw(lines, timeOffset, Math.min(TIME_LENGTH, end - timeOffset));
      appendSource(template, key, position);
      return Arrays.equals(
          expected.array(), 0, expected.size(), lines, start, end - TRAILER_LENGTH);
    }

    private void appendSource(Template template, long key, LogPosition position) {
      expected.writeRaw(KEY);
      TextWriter.writeLong(key, expected);
      expected.writeRaw(TRANSACTION);
      int positionOffset = expected.size();
      TextWriter.writeLong(position.shard(), expected);
      int shardLength = expected.size() - positionOffset;
      expected.writeByte(':');
      TextWriter.writeLong(position.term(), expected);
      expected.writeByte(':');
      TextWriter.writeLong(position.index(), expected);
      int positionLength = expected.size() - positionOffset;
      template.append(GeneratedLog.COLUMN_COUNT, expected);
      expected.writeRaw(expected.array(), positionOffset, shardLength);
      expected.writeRaw(POSITION_MEMBER);
      expected.writeRaw(expected.array(), positionOffset, positionLength);
      template.append(GeneratedLog.COLUMN_COUNT + 1, expected);
    }

    private void appendImage(Version version, Template template, long key, long revision) {
      for (int ordinal = 0; ordinal < GeneratedLog.COLUMN_COUNT; ordinal++) {
        memberOffsets[ordinal] = expected.size();
        appendMember(version, template, ordinal, key, revision);
      }
      memberOffsets[GeneratedLog.COLUMN_COUNT] = expected.size();
      expected.writeByte('}');
    }

    /** Copies the expected text of the columns that are the same at both revisions. */
    private void appendUpdatedImage(
        Version version, Template template, long key, long oldRevision, long revision) {
      int copiedOffset = memberOffsets[0];
      for (int ordinal = 0; ordinal < GeneratedLog.COLUMN_COUNT; ordinal++) {
        if (checker.log.differs(version, template.columns()[ordinal], oldRevision, revision)) {
          expected.writeRaw(expected.array(), copiedOffset, memberOffsets[ordinal] - copiedOffset);
          appendMember(version, template, ordinal, key, revision);
          copiedOffset = memberOffsets[ordinal + 1];
        }
      }
      expected.writeRaw(
          expected.array(), copiedOffset, memberOffsets[GeneratedLog.COLUMN_COUNT] - copiedOffset);
      expected.writeByte('}');
    }

    private void appendMember(
        Version version, Template template, int ordinal, long key, long revision) {
      Column column = template.columns()[ordinal];
      template.append(ordinal, expected);
      if (checker.log.isNull(version, column, revision)) {
        expected.writeRaw(NULL);
      } else {
        appendValue(column, GeneratedLog.computeValue(version, column, key, revision), expected);
      }
    }

    private boolean hasPrefix(byte[] prefix, int start) {
      int end = Math.min(start + prefix.length, lines.length);
      return Arrays.equals(prefix, 0, prefix.length, lines, start, end);
    }

    /** Reads the digits at {@code offset}, and sets {@link #numberEnd}. */
    private long readNumber(int offset) {
      long value = 0;
      for (numberEnd = offset; lines[numberEnd] >= '0' && lines[numberEnd] <= '9'; numberEnd++) {
        value = value * 10 + lines[numberEnd] - '0';
      }
      return value;
    }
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

  private static Template createTemplate(Version version) {
    List<String> parts = new ArrayList<>();
    for (Column column : version.definition().columns()) {
      parts.add((parts.isEmpty() ? "{\"" : ",\"") + column.name() + "\":");
    }
    parts.add(
        "\",\"last\":true},\"source\":{\"db\":\"orders\",\"table\":\""
            + version.name()
            + "\",\"shard\":");
    parts.add(
        "\",\"row\":0,\"fingerprint\":\"" + version.definition().fingerprint() + "\",\"ts_ms\":");
    int[] offsets = new int[parts.size() + 1];
    for (int index = 0; index < parts.size(); index++) {
      offsets[index + 1] = offsets[index] + parts.get(index).length();
    }
    return new Template(
        version.definition().columns().toArray(Column[]::new),
        toBytes(String.join("", parts)),
        offsets);
  }

  private static byte[] toBytes(String text) {
    return text.getBytes(UTF_8);
  }
}
