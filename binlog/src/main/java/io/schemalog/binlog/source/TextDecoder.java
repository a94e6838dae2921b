package io.schemalog.binlog.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;

/** Converts text in one of MySQL's character sets to the UTF-8 that MySQL sends its clients. */
@FunctionalInterface
public interface TextDecoder {
  /** For text that is in UTF-8 already, and for binary strings. */
  TextDecoder IDENTITY = (bytes, offset, length, output) -> output.writeRaw(bytes, offset, length);

  void writeUtf8(byte[] bytes, int offset, int length, ByteWriter output);

  default byte[] toUtf8(byte[] bytes) {
    ByteWriter output = new ByteWriter(bytes.length);
    writeUtf8(bytes, 0, bytes.length, output);
    return output.finish();
  }

  static TextDecoder create(String charset, ServerFacts server) {
    return switch (charset) {
      case "utf8mb4", "utf8mb3", "binary" -> IDENTITY;
      case "ucs2", "utf16" -> createUnicode(StandardCharsets.UTF_16BE);
      case "utf16le" -> createUnicode(StandardCharsets.UTF_16LE);
      case "utf32" -> TextDecoder::writeUtf32;
      default -> new CodePageDecoder(charset, server);
    };
  }

  private static TextDecoder createUnicode(Charset charset) {
    return (bytes, offset, length, output) ->
        output.writeRaw(new String(bytes, offset, length, charset).getBytes(UTF_8));
  }

  /** Java's own decoder would drop a leading U+FEFF. */
  private static void writeUtf32(byte[] bytes, int offset, int length, ByteWriter output) {
    int[] codePoints = new int[length / Integer.BYTES];
    ByteBuffer.wrap(bytes, offset, length).asIntBuffer().get(codePoints);
    output.writeRaw(new String(codePoints, 0, codePoints.length).getBytes(UTF_8));
  }
}
