package io.schemalog.kafka.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.schemalog.catalog.LogPosition;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The properties under which a shard's records were sent, which its offset carries across restarts.
 *
 * @param hasShardInKey whether record keys include the shard
 * @param takesNewNames the property new.names
 */
public record TopicState(
    boolean hasShardInKey,
    boolean takesNewNames,
    TableSelection selection,
    List<Acceptance> acceptances) {
  public static final TopicState EMPTY =
      new TopicState(false, false, TableSelection.EMPTY, List.of());

  public TopicState withSelection(TableSelection newSelection) {
    return new TopicState(hasShardInKey, takesNewNames, newSelection, acceptances);
  }

  TopicState withNewNames(boolean newNames) {
    return new TopicState(hasShardInKey, newNames, selection, acceptances);
  }

  /** Those of {@code globs} that are new count as accepted since {@code position}. */
  TopicState withAcceptedGlobs(List<String> globs, @Nullable LogPosition position) {
    Map<String, Acceptance> known = new HashMap<>();
    acceptances.forEach(acceptance -> known.put(acceptance.glob(), acceptance));
    return new TopicState(
        hasShardInKey,
        takesNewNames,
        selection,
        globs.stream()
            .map(glob -> known.getOrDefault(glob, new Acceptance(glob, position)))
            .toList());
  }

  /** Connect stores only primitive values. */
  public Map<String, Object> toMap() {
    return Map.of(
        "shard_in_key", hasShardInKey,
        "new_names", takesNewNames,
        "globs", encodeNames(selection.globs()),
        "former_globs", encodeNames(selection.formerGlobs()),
        "unsent", encodeNames(selection.unsentGlobs()),
        "stale", encodeNames(selection.staleTables()),
        "accepted", encodeNames(acceptances.stream().map(Acceptance::format).toList()));
  }

  public static TopicState parse(Map<String, ?> stored) {
    return new TopicState(
        Objects.equals(stored.get("shard_in_key"), true),
        Objects.equals(stored.get("new_names"), true),
        new TableSelection(
            decodeNames(stored.get("globs")),
            decodeNames(stored.get("former_globs")),
            decodeNames(stored.get("unsent")),
            decodeNames(stored.get("stale"))),
        decodeNames(stored.get("accepted")).stream().map(Acceptance::parse).toList());
  }

  static List<String> decodeNames(@Nullable Object value) {
    return value instanceof String text && !text.isEmpty()
        ? List.of(text.split(",", -1)).stream().map(name -> URLDecoder.decode(name, UTF_8)).toList()
        : List.of();
  }

  private static String encodeNames(List<String> names) {
    return names.stream().map(name -> URLEncoder.encode(name, UTF_8)).collect(joining(","));
  }
}
