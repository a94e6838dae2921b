package io.schemalog.stream;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.io.JsonEOFException;
import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.stream.LogMark;
import io.schemalog.protocol.stream.TableFilter;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The checkpoint file format, which docs/stream-formats.md specifies. */
final class CheckpointJson {
  private static final int FORMAT_VERSION = 3;
  private static final int VERSION_WITHOUT_TABLES = 2;
  private static final String NOW_PREFIX = "now/";
  private static final int MASK_RADIX = 16;
  private static final int MAX_MASK_DIGITS = 1 << 14;
  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private CheckpointJson() {}

  static String format(Checkpoint checkpoint) {
    StringWriter output = new StringWriter();
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      json.writeStartObject();
      boolean hasOnlyPositions =
          checkpoint.tables() == null
              && checkpoint.readerId() == null
              && checkpoint.shardListVersion() == 0;
      json.writeNumberField("version", hasOnlyPositions ? VERSION_WITHOUT_TABLES : FORMAT_VERSION);
      json.writeStringField("cluster_id", checkpoint.clusterId());
      if (checkpoint.readerId() != null) {
        json.writeStringField("reader_id", checkpoint.readerId());
      }
      if (checkpoint.shardListVersion() != 0) {
        json.writeNumberField("shard_list_version", checkpoint.shardListVersion());
      }
      if (checkpoint.tables() != null) {
        json.writeArrayFieldStart("tables");
        for (String glob : checkpoint.tables()) {
          json.writeString(glob);
        }
        json.writeEndArray();
      }
      json.writeObjectFieldStart("shards");
      for (Map.Entry<Integer, StartPoint> shard : checkpoint.shards().entrySet()) {
        json.writeStringField(shard.getKey().toString(), formatStart(shard.getValue()));
      }
      json.writeEndObject();
      writePositionAttribute(
          json,
          "checksums",
          checkpoint,
          after ->
              after.checksum() == LogMark.NO_CHECKSUM
                  ? null
                  : HexFormat.of().toHexDigits(after.checksum()));
      writePositionAttribute(json, "not_before", checkpoint, StartPoint.After::notBefore);
      json.writeObjectFieldStart("pending_changes");
      for (Map.Entry<String, PartlyPassedChange> change : checkpoint.pendingChanges().entrySet()) {
        json.writeObjectFieldStart(change.getKey());
        if (change.getValue().rolloutId() != null) {
          json.writeStringField("rollout", change.getValue().rolloutId());
        }
        json.writeStringField("shard_mask", change.getValue().shardMask().toString(MASK_RADIX));
        json.writeEndObject();
      }
      json.writeEndObject();
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString();
  }

  private static void writePositionAttribute(
      JsonGenerator json,
      String name,
      Checkpoint checkpoint,
      Function<StartPoint.After, @Nullable Object> attribute)
      throws IOException {
    json.writeObjectFieldStart(name);
    for (Map.Entry<Integer, StartPoint> shard : checkpoint.shards().entrySet()) {
      Object value =
          shard.getValue() instanceof StartPoint.After after ? attribute.apply(after) : null;
      if (value != null) {
        json.writeStringField(shard.getKey().toString(), value.toString());
      }
    }
    json.writeEndObject();
  }

  static Checkpoint parse(String text) {
    try (JsonParser json = FACTORY.createParser(text)) {
      Checkpoint checkpoint = readCheckpoint(json);
      if (json.nextToken() != null) {
        throw new IllegalArgumentException("content follows the closing brace");
      }
      return checkpoint;
    } catch (JsonEOFException e) {
      throw new IllegalArgumentException("invalid checkpoint: the JSON text is truncated", e);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("invalid checkpoint: " + e.getOriginalMessage(), e);
    } catch (IOException | IllegalArgumentException | DateTimeException e) {
      throw new IllegalArgumentException("invalid checkpoint: " + e.getMessage(), e);
    }
  }

  private static Checkpoint readCheckpoint(JsonParser json) throws IOException {
    int version = 0;
    String clusterId = null;
    String readerId = null;
    int shardListVersion = 0;
    List<String> tables = null;
    SortedMap<Integer, StartPoint> shards = new TreeMap<>();
    Map<String, PartlyPassedChange> pendingChanges = new LinkedHashMap<>();
    Map<Integer, Long> checksums = new HashMap<>();
    Map<Integer, Instant> notBeforeTimes = new HashMap<>();
    expectToken(json, JsonToken.START_OBJECT);
    while (json.nextFieldName() != null) {
      switch (json.currentName()) {
        case "version" -> {
          version = json.nextIntValue(0);
          if (version < 1 || version > FORMAT_VERSION) {
            throw new IllegalArgumentException("unsupported version " + json.getText());
          }
        }
        case "cluster_id" -> clusterId = readString(json);
        case "reader_id" -> readerId = readString(json);
        case "shard_list_version" -> {
          expectToken(json, JsonToken.VALUE_NUMBER_INT);
          shardListVersion = json.getIntValue();
        }
        case "tables" -> tables = readGlobs(json);
        case "shards" -> readShardValues(json, CheckpointJson::parseStart, shards);
        case "checksums" -> readShardValues(json, HexFormat::fromHexDigitsToLong, checksums);
        case "not_before" -> readShardValues(json, Instant::parse, notBeforeTimes);
        case "pending_changes" -> {
          expectToken(json, JsonToken.START_OBJECT);
          while (json.nextFieldName() != null) {
            pendingChanges.put(json.currentName(), readPendingChange(json));
          }
        }
        default -> throw new IllegalArgumentException("unknown field " + json.currentName());
      }
    }
    if (version == 0 || clusterId == null) {
      throw new IllegalArgumentException("the fields version and cluster_id are required");
    }
    shards.replaceAll((shard, start) ->
        start instanceof StartPoint.After after
            ? new StartPoint.After(
                after.position(),
                Objects.requireNonNullElse(checksums.remove(shard), LogMark.NO_CHECKSUM),
                notBeforeTimes.remove(shard))
            : start);
    if (!checksums.isEmpty() || !notBeforeTimes.isEmpty()) {
      throw new IllegalArgumentException("checksums or not_before has a shard without a position");
    }
    return new Checkpoint(clusterId, shards, pendingChanges, tables, readerId, shardListVersion);
  }

  private static List<String> readGlobs(JsonParser json) throws IOException {
    List<String> globs = new ArrayList<>();
    expectToken(json, JsonToken.START_ARRAY);
    while (json.nextToken() == JsonToken.VALUE_STRING) {
      globs.add(json.getText());
    }
    if (json.currentToken() != JsonToken.END_ARRAY) {
      throw new IllegalArgumentException("tables must be an array of strings");
    }
    return new TableFilter(globs).listGlobs();
  }

  private static <T> void readShardValues(
      JsonParser json, Function<String, T> parser, Map<Integer, T> output) throws IOException {
    expectToken(json, JsonToken.START_OBJECT);
    while (json.nextFieldName() != null) {
      output.put(Integer.parseInt(json.currentName()), parser.apply(readString(json)));
    }
  }

  private static PartlyPassedChange readPendingChange(JsonParser json) throws IOException {
    String rolloutId = null;
    String shardMask = "";
    expectToken(json, JsonToken.START_OBJECT);
    while (json.nextFieldName() != null) {
      switch (json.currentName()) {
        case "rollout" -> rolloutId = readString(json);
        case "shard_mask" -> shardMask = readString(json);
        default -> throw new IllegalArgumentException("unknown field " + json.currentName());
      }
    }
    if (shardMask.isEmpty() || shardMask.length() > MAX_MASK_DIGITS) {
      throw new IllegalArgumentException("shard_mask needs 1 to " + MAX_MASK_DIGITS + " digits");
    }
    return new PartlyPassedChange(rolloutId, new BigInteger(shardMask, MASK_RADIX));
  }

  private static String formatStart(StartPoint start) {
    return switch (start) {
      case StartPoint.After after -> after.position().toString();
      case StartPoint.Time time -> time.time().toString();
      case StartPoint.Now now ->
          NOW_PREFIX
              + now.clockId()
              + "/"
              + now.nanoTime()
              + (now.serverTime() == null ? "" : "/" + now.serverTime());
      case StartPoint.Earliest _ -> "earliest";
      case StartPoint.Snapshot snapshot ->
          snapshot.interrupted() ? "interrupted-snapshot" : "snapshot";
    };
  }

  private static StartPoint parseStart(String text) {
    return switch (text) {
      case "earliest" -> StartPoint.EARLIEST;
      case "snapshot" -> StartPoint.SNAPSHOT;
      case "interrupted-snapshot" -> new StartPoint.Snapshot(true);
      case String _ when text.startsWith(NOW_PREFIX) -> parseNow(text);
      default ->
          text.endsWith("Z")
              ? new StartPoint.Time(Instant.parse(text))
              : new StartPoint.After(LogPosition.parse(text));
    };
  }

  private static StartPoint parseNow(String text) {
    String[] parts = text.split("/", -1);
    if (parts.length != 3 && parts.length != 4) {
      throw new IllegalArgumentException("expected now/CLOCK/NANOS[/TIME], found " + text);
    }
    return new StartPoint.Now(
        parts[1], Long.parseLong(parts[2]), parts.length == 4 ? Instant.parse(parts[3]) : null);
  }

  private static String readString(JsonParser json) throws IOException {
    expectToken(json, JsonToken.VALUE_STRING);
    return json.getText();
  }

  private static void expectToken(JsonParser json, JsonToken expected) throws IOException {
    JsonToken actual = json.nextToken();
    if (actual != expected) {
      throw new IllegalArgumentException(
          "expected " + expected + ", found " + (actual == null ? "the end of input" : actual));
    }
  }
}
