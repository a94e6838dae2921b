package io.schemalog.kafka.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.protocol.stream.TableFilter;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a shard's records have left in the topics, which its offset carries across restarts.
 *
 * @param hasShardInKey whether record keys include the shard
 * @param globDigests identify the globs of the property tables; empty in an offset of release 0.4.0
 * @param staleGlobs select the tables whose rows must be sent again
 * @param removals the latest {@link Removal}s of table names, column names and globs, encoded,
 *     oldest first
 */
public record TopicState(
    boolean hasShardInKey,
    List<String> globDigests,
    List<String> staleGlobs,
    List<String> removals) {
  public static final TopicState EMPTY = new TopicState(false, List.of(), List.of(), List.of());

  /** Bounds an offset, which Connect rewrites at every commit. */
  private static final int MAX_REMOVAL_COUNT = 1000;

  private static final int DIGEST_LENGTH = 12;

  /** A name ended at log entry {@code index}; that of a table had keys with {@code keyDigest}. */
  public record Removal(long index, String keyDigest) {}

  public static String computeDigest(String text) {
    return Fingerprint.digest(text.getBytes(UTF_8)).toString().substring(0, DIGEST_LENGTH);
  }

  /**
   * Returns the state for the selection {@code globs}, whose additions have no rows in Kafka.
   *
   * @param isAccepted whether the sinks of a table or glob themselves keep its existing rows
   *     current
   * @throws IllegalArgumentException if a glob returns, since its deletes meanwhile are unknown
   */
  public TopicState withGlobs(List<String> globs, Predicate<String> isAccepted) {
    List<String> digests = globs.stream().map(TopicState::computeDigest).toList();
    Set<String> known = Set.copyOf(globDigests);
    String all = computeDigest("*");
    List<String> added =
        known.isEmpty() || known.contains(all)
            ? List.of()
            : globs.stream()
                .filter(glob -> !known.contains(computeDigest(glob)) && !isAccepted.test(glob))
                .toList();
    for (String glob : added) {
      if (Stream.of(all, computeDigest(glob)).anyMatch(digest -> findRemoval(digest, 1) != null)) {
        throw new IllegalArgumentException(
            "tables selects '%s' again, so its sinks may have rows that were deleted meanwhile. Mirror it under a new topic.prefix, or add it to accept.ddl.changes"
                .formatted(glob));
      }
    }
    TableFilter selection = new TableFilter(globs);
    TopicState state =
        new TopicState(
            hasShardInKey,
            digests,
            staleGlobs.stream()
                .filter(glob -> selection.matches(glob) && !isAccepted.test(glob))
                .toList(),
            removals);
    for (String digest :
        globDigests.stream().filter(Predicate.not(Set.copyOf(digests)::contains)).toList()) {
      state = state.withRemoval(digest, new Removal(0, ""));
    }
    return state.withStaleGlobs(added);
  }

  public TopicState withStaleGlobs(List<String> added) {
    return new TopicState(
        hasShardInKey,
        globDigests,
        Stream.concat(staleGlobs.stream(), added.stream()).distinct().toList(),
        removals);
  }

  TopicState withoutStaleGlobs(List<String> sent) {
    return new TopicState(
        hasShardInKey,
        globDigests,
        staleGlobs.stream().filter(Predicate.not(Set.copyOf(sent)::contains)).toList(),
        removals);
  }

  public TopicState withRemoval(String name, Removal removal) {
    String prefix = computeDigest(name) + ":";
    List<String> updated = new ArrayList<>(removals);
    updated.removeIf(entry -> entry.startsWith(prefix));
    updated.add(prefix + removal.index() + ":" + removal.keyDigest());
    return new TopicState(
        hasShardInKey,
        globDigests,
        staleGlobs,
        List.copyOf(
            updated.subList(Math.max(0, updated.size() - MAX_REMOVAL_COUNT), updated.size())));
  }

  /** Ignores a removal at or after {@code beforeIndex}, which a restart is about to repeat. */
  public @Nullable Removal findRemoval(String name, long beforeIndex) {
    String prefix = computeDigest(name) + ":";
    return removals.stream()
        .filter(entry -> entry.startsWith(prefix))
        .map(entry -> entry.split(":", -1))
        .map(fields -> new Removal(Long.parseLong(fields[1]), fields[2]))
        .filter(removal -> removal.index() < beforeIndex)
        .findFirst()
        .orElse(null);
  }

  /** Connect stores only primitive values. */
  public Map<String, Object> toMap() {
    return Map.of(
        "shard_in_key", hasShardInKey,
        "tables", String.join(",", globDigests),
        "stale",
            String.join(
                ",", staleGlobs.stream().map(glob -> URLEncoder.encode(glob, UTF_8)).toList()),
        "removed", String.join(",", removals));
  }

  static TopicState parse(Map<String, ?> stored) {
    return new TopicState(
        Objects.equals(stored.get("shard_in_key"), true),
        splitList(stored.get("tables")),
        splitList(stored.get("stale")).stream()
            .map(glob -> URLDecoder.decode(glob, UTF_8))
            .toList(),
        splitList(stored.get("removed")));
  }

  private static List<String> splitList(@Nullable Object value) {
    return value instanceof String text && !text.isEmpty()
        ? List.of(text.split(",", -1))
        : List.of();
  }
}
