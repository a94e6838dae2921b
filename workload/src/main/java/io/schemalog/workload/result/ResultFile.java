package io.schemalog.workload.result;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Stores {@link Measurements} as JSON, with histograms in HdrHistogram's compressed encoding. */
public final class ResultFile {
  private static final int FORMAT_VERSION = 1;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private record Content(
      int formatVersion,
      Map<String, Long> counters,
      Map<String, byte[]> histograms,
      Map<String, Map<Long, byte[]>> series,
      Map<String, TableBalance> tableBalances,
      @JsonProperty("sightings") Set<SchemaObservation> observations,
      List<String> warnings,
      Map<ViolationKind, Violations.Summary> violations) {}

  private ResultFile() {}

  public static void write(Path file, Measurements measurements) throws IOException {
    Map<String, Map<Long, byte[]>> series = new TreeMap<>();
    measurements.series.forEach((name, seconds) -> series.put(name, encodeAll(seconds)));
    MAPPER.writeValue(
        file.toFile(),
        new Content(
            FORMAT_VERSION,
            measurements.counters,
            encodeAll(measurements.histograms),
            series,
            measurements.tableBalances,
            measurements.observations,
            measurements.warnings,
            measurements.violations.getSummaries()));
  }

  /** Adds the content of {@code file} to {@code target}. */
  public static void readInto(Path file, Measurements target) throws IOException {
    Content content = MAPPER.readValue(file.toFile(), Content.class);
    if (content.formatVersion != FORMAT_VERSION) {
      throw new IOException(
          file + " has format version " + content.formatVersion + ", expected " + FORMAT_VERSION);
    }
    content.counters.forEach(target::addToCounter);
    content.histograms.forEach((name, bytes) -> target.getHistogram(name).add(decode(bytes)));
    content.series.forEach((name, seconds) ->
        seconds.forEach((second, bytes) -> target.getHistogram(name, second).add(decode(bytes))));
    content.tableBalances.forEach(target::addTableBalance);
    target.observations.addAll(content.observations);
    target.warnings.addAll(content.warnings);
    target.violations.addAll(content.violations);
  }

  private static <K> Map<K, byte[]> encodeAll(Map<K, Histogram> histograms) {
    Map<K, byte[]> encoded = new LinkedHashMap<>();
    histograms.forEach((key, histogram) -> {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      encoded.put(key, Arrays.copyOf(buffer.array(), length));
    });
    return encoded;
  }

  private static Histogram decode(byte[] bytes) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0);
    } catch (DataFormatException exception) {
      throw new IllegalArgumentException("a histogram in the result file is damaged", exception);
    }
  }
}
