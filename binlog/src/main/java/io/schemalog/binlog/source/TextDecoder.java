package io.schemalog.binlog.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.codec.ByteWriter;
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
      case "ucs2" -> createFixedWidth(Character.BYTES);
      case "utf16" -> createUnicode(StandardCharsets.UTF_16BE);
      case "utf16le" -> createUnicode(StandardCharsets.UTF_16LE);
      case "utf32" -> createFixedWidth(Integer.BYTES);
      default -> new CodePageDecoder(charset, server);
    };
  }

  private static TextDecoder createUnicode(Charset charset) {
    return (bytes, offset, length, output) ->
        output.writeRaw(new String(bytes, offset, length, charset).getBytes(UTF_8));
  }

  /** Java's decoders would replace a surrogate, for which MySQL sends three bytes. */
  private static TextDecoder createFixedWidth(int width) {
    return (bytes, offset, length, output) -> {
      for (int index = offset; index + width <= offset + length; ) {
        int codePoint = 0;
        for (int end = index + width; index < end; index++) {
          codePoint = codePoint << Byte.SIZE | (bytes[index] & 0xFF);
        }
        int trailingCount =
            codePoint < 0x80 ? 0 : codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
        int lengthBits = trailingCount == 0 ? 0 : 0xFF80 >> trailingCount & 0xFF;
        output.writeByte(lengthBits | (codePoint >> (6 * trailingCount)));
        while (trailingCount-- > 0) {
          output.writeByte(0x80 | ((codePoint >> (6 * trailingCount)) & 0x3F));
        }
      }
    };
  }
}
