package io.schemalog.binlog.source;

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
      byte[][] page =
          prefix == 0 ? firstPage : pagesByPrefix.computeIfAbsent(prefix, this::fetchPage);
      for (byte unit : page[bytes[index] & 0xFF]) {
        output.writeByte(unit);
      }
    }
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
    String columns =
        IntStream.range(0, 256)
            .mapToObj(last ->
                "HEX(CONVERT(CONVERT(x'%s%02x' USING %s) USING utf8mb4))"
                    .formatted(prefix == 0 ? "" : Integer.toHexString(prefix), last, charset))
            .collect(joining(","));
    return server.queryRows("SELECT " + columns).getFirst().stream()
        .map(hex -> hex.isEmpty() ? new byte[] {'?'} : HexFormat.of().parseHex(hex))
        .toArray(byte[][]::new);
  }
}
