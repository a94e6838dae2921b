package io.schemalog.binlog.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.schemalog.codec.ByteWriter;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a character set that is not a form of Unicode, with the server's own conversion table:
 * Java lacks several of these sets, and maps others differently. The table is fetched in pages,
 * each with the characters that differ only in their last byte. Confined to one thread.
 */
final class CodePageDecoder implements TextDecoder {
  /** The rules by which a first byte gives a character's length. */
  private enum Encoding {
    SINGLE_BYTE,
    DOUBLE_BYTE,
    SHIFT_JIS,
    EUC_JP,
    GB18030
  }

  /** The four-byte codes of gb18030 from here on are computed, which bounds the cached pages. */
  private static final int GB18030_COMPUTED_PREFIX = 0x850000;

  private static final byte[] QUESTION_MARK = {'?'};

  private final String charset;
  private final ServerFacts server;
  private final Encoding encoding;
  private final Map<Integer, byte[][]> pagesByPrefix = new HashMap<>();
  private byte @Nullable [][] singleBytePage;

  CodePageDecoder(String charset, ServerFacts server) {
    this.charset = charset;
    this.server = server;
    this.encoding =
        switch (charset) {
          case "big5", "euckr", "gb2312", "gbk" -> Encoding.DOUBLE_BYTE;
          case "sjis", "cp932" -> Encoding.SHIFT_JIS;
          case "ujis", "eucjpms" -> Encoding.EUC_JP;
          case "gb18030" -> Encoding.GB18030;
          default -> Encoding.SINGLE_BYTE;
        };
  }

  @Override
  public void writeUtf8(byte[] bytes, int offset, int length, ByteWriter output) {
    if (singleBytePage == null) {
      singleBytePage = fetchPage(0);
    }
    byte[][] firstPage = singleBytePage;
    int end = offset + length;
    for (int index = offset; index < end; index++) {
      int prefix = 0;
      for (int last = Math.min(index + countBytes(bytes, index, end), end) - 1; index < last; ) {
        prefix = prefix << Byte.SIZE | (bytes[index++] & 0xFF);
      }
      if (prefix >= GB18030_COMPUTED_PREFIX) {
        writeSupplementary(prefix, bytes[index], output);
        continue;
      }
      byte[][] page =
          prefix == 0 ? firstPage : pagesByPrefix.computeIfAbsent(prefix, this::fetchPage);
      for (byte unit : page[bytes[index] & 0xFF]) {
        output.writeByte(unit);
      }
    }
  }

  /** From 0x90308130, the codes are the supplementary characters in order. */
  private static void writeSupplementary(int prefix, int lastByte, ByteWriter output) {
    int offset = ((prefix >> 16) - 0x90) * 10 + (prefix >> 8 & 0xFF) - '0';
    offset = (offset * 126 + (prefix & 0xFF) - 0x81) * 10 + lastByte - '0';
    int codePoint = Character.MIN_SUPPLEMENTARY_CODE_POINT + offset;
    output.writeRaw(
        Character.toString(Character.isSupplementaryCodePoint(codePoint) ? codePoint : '?')
            .getBytes(UTF_8));
  }

  private int countBytes(byte[] bytes, int index, int end) {
    int first = bytes[index] & 0xFF;
    if (first <= 0x80) {
      return 1;
    }
    return switch (encoding) {
      case SINGLE_BYTE -> 1;
      case DOUBLE_BYTE -> 2;
      case SHIFT_JIS -> first >= 0xA0 && first < 0xE0 ? 1 : 2;
      case EUC_JP -> first == 0x8F ? 3 : 2;
      case GB18030 -> index + 1 < end && bytes[index + 1] >= '0' && bytes[index + 1] <= '9' ? 4 : 2;
    };
  }

  /** A code that is no character becomes a question mark, as it does in a query's result. */
  private byte[][] fetchPage(int prefix) {
    // A four-byte code ends with a digit.
    String columns =
        IntStream.rangeClosed(0, prefix > 0xFFFF ? '9' : 0xFF)
            .mapToObj(last ->
                "HEX(CONVERT(CONVERT(x'%s%02x' USING %s) USING utf8mb4))"
                    .formatted(prefix == 0 ? "" : Integer.toHexString(prefix), last, charset))
            .collect(joining(","));
    return server.queryRows("SELECT " + columns).getFirst().stream()
        .map(
            hex -> hex.isEmpty() || hex.equals("3F") ? QUESTION_MARK : HexFormat.of().parseHex(hex))
        .toArray(byte[][]::new);
  }
}
