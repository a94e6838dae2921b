package io.schemalog.cli.adoption;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Reads the entries of a general query log, plain or gzipped, in bounded memory. */
final class GeneralLogReader implements Closeable {
  /** MySQL's default {@code max_allowed_packet}. */
  static final int MAX_ARGUMENT_BYTES = 64 << 20;

  private static final int MAX_PREFIX_BYTES = 80;
  private static final int MAX_HEADER_BYTES = 4096;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  /** The time, the connection's id and the command. */
  private static final Pattern ENTRY_PREFIX =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\dT[\\d:.]++(?:Z|[+-]\\d\\d:\\d\\d)\\t *+(\\d{1,18}) ([A-Z][A-Za-z ]*+)(?:\\t|$)");

  /** The first of the three lines that MySQL writes whenever it opens the file. */
  private static final Pattern HEADER = Pattern.compile(".*, Version: \\d.* started with:");

  /**
   * One command of a connection.
   *
   * @param argument null if it is longer than {@link #MAX_ARGUMENT_BYTES}
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Entry(long lineNumber, long connectionId, String command, byte @Nullable [] argument) {}

  private final InputStream input;
  private final byte[] buffer = new byte[1 << 16];
  private int bufferOffset;
  private int bufferLength;

  /** The latest line without its terminator, cut after {@link #MAX_ARGUMENT_BYTES}. */
  private byte[] line = new byte[1 << 12];

  private int lineLength;
  private long lineNumber;
  private boolean isAtEnd;

  /** Null unless {@link #line} starts an entry. */
  private @Nullable Matcher prefix;

  /** Throws {@link IOException} for a file in UTF-16. */
  GeneralLogReader(InputStream source) throws IOException {
    PushbackInputStream peeked = new PushbackInputStream(source, 2);
    byte[] magic = peeked.readNBytes(2);
    peeked.unread(magic);
    String start = new String(magic, ISO_8859_1);
    if (start.equals("\u00FF\u00FE") || start.equals("\u00FE\u00FF")) {
      throw new IOException("it is in UTF-16; pass the file as MySQL has written it");
    }
    input = start.equals("\u001F\u008B") ? new GZIPInputStream(peeked, buffer.length) : peeked;
  }

  /** Returns null at the end. Lines outside any entry, as in a cut file, are skipped. */
  @Nullable Entry readEntry() throws IOException {
    while (prefix == null && !isAtEnd) {
      readLine();
    }
    Matcher start = prefix;
    if (start == null) {
      return null;
    }
    long firstLineNumber = lineNumber;
    byte[] argument = Arrays.copyOfRange(line, start.end(), lineLength);
    int length = argument.length;
    boolean isTooLong = lineLength > MAX_ARGUMENT_BYTES;
    for (readLine(); prefix == null && !isAtEnd && !isAtHeader(); readLine()) {
      isTooLong |= length + lineLength >= MAX_ARGUMENT_BYTES;
      if (!isTooLong) {
        argument = ensureCapacity(argument, length + 1 + lineLength);
        argument[length++] = '\n';
        System.arraycopy(line, 0, argument, length, lineLength);
        length += lineLength;
      }
    }
    return new Entry(
        firstLineNumber,
        Long.parseLong(start.group(1)),
        start.group(2),
        isTooLong ? null : length == argument.length ? argument : Arrays.copyOf(argument, length));
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private boolean isAtHeader() {
    return lineLength > 0
        && lineLength < MAX_HEADER_BYTES
        && line[lineLength - 1] == ':'
        && HEADER.matcher(new String(line, 0, lineLength, ISO_8859_1)).matches();
  }

  private void readLine() throws IOException {
    lineLength = 0;
    lineNumber++;
    boolean isTerminated = false;
    while (!isTerminated && fillBuffer()) {
      // A rotation by truncation can leave a hole before MySQL's next write.
      while (lineNumber == 1
          && lineLength == 0
          && bufferOffset < bufferLength
          && buffer[bufferOffset] == 0) {
        bufferOffset++;
      }
      int end = bufferOffset;
      while (end < bufferLength && buffer[end] != '\n') {
        end++;
      }
      int length = Math.min(end - bufferOffset, MAX_ARGUMENT_BYTES + 1 - lineLength);
      line = ensureCapacity(line, lineLength + length);
      System.arraycopy(buffer, bufferOffset, line, lineLength, length);
      lineLength += length;
      isTerminated = end < bufferLength;
      bufferOffset = end + 1;
    }
    isAtEnd = !isTerminated && lineLength == 0;
    lineLength -= lineLength > 0 && line[lineLength - 1] == '\r' ? 1 : 0;
    int markLength = BYTE_ORDER_MARK.length;
    if (lineLength >= markLength
        && lineNumber == 1
        && Arrays.equals(line, 0, markLength, BYTE_ORDER_MARK, 0, markLength)) {
      lineLength -= markLength;
      System.arraycopy(line, markLength, line, 0, lineLength);
    }
    Matcher matcher =
        ENTRY_PREFIX.matcher(
            new String(line, 0, Math.min(lineLength, MAX_PREFIX_BYTES), ISO_8859_1));
    prefix = matcher.lookingAt() ? matcher : null;
  }

  /** Returns false at the end of the input. */
  private boolean fillBuffer() throws IOException {
    if (bufferOffset >= bufferLength) {
      bufferOffset = 0;
      bufferLength = input.readNBytes(buffer, 0, buffer.length);
    }
    return bufferLength > 0;
  }

  private static byte[] ensureCapacity(byte[] array, int length) {
    return length <= array.length
        ? array
        : Arrays.copyOf(array, Math.max(length, 2 * array.length));
  }
}
