package io.schemalog.protocol.stream;

import io.schemalog.codec.MalformedDataException;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/** Raw Deflate of a batch's records. Thread-safe. See journal/stream-fan-out.md. */
public final class BatchCompression {
  /** Smaller batches have too little repetition. */
  static final int MIN_RECORD_BYTES = 1 << 10;

  /** Bounds the event loop's time for one batch to about half a millisecond. */
  public static final int MAX_LIVE_RECORD_BYTES = 32 << 10;

  static final int MAX_RECORD_BYTES = 256 << 10;

  private static final ThreadLocal<Deflater> DEFLATER =
      ThreadLocal.withInitial(() -> new Deflater(Deflater.BEST_SPEED, true));
  private static final ThreadLocal<Inflater> INFLATER =
      ThreadLocal.withInitial(() -> new Inflater(true));

  private BatchCompression() {}

  /** Returns null if the length of {@code records} is outside the limits, or would not decrease. */
  public static byte @Nullable [] compress(byte[] records) {
    if (records.length < MIN_RECORD_BYTES || records.length > MAX_RECORD_BYTES) {
      return null;
    }
    Deflater deflater = DEFLATER.get();
    deflater.reset();
    deflater.setInput(records);
    deflater.finish();
    byte[] output = new byte[records.length];
    int length = deflater.deflate(output);
    return deflater.finished() ? Arrays.copyOf(output, length) : null;
  }

  static byte[] decompress(byte[] compressed, int recordBytes) {
    if (recordBytes > MAX_RECORD_BYTES) {
      throw new MalformedDataException(
          "recordBytes " + recordBytes + " exceeds the limit of " + MAX_RECORD_BYTES);
    }
    Inflater inflater = INFLATER.get();
    inflater.reset();
    inflater.setInput(compressed);
    byte[] records = new byte[recordBytes];
    try {
      if (inflater.inflate(records) != recordBytes || !inflater.finished()) {
        throw new MalformedDataException(
            "a batch does not decompress to " + recordBytes + " bytes");
      }
    } catch (DataFormatException e) {
      throw new MalformedDataException("invalid compressed batch: " + e.getMessage(), e);
    }
    return records;
  }
}
