package io.schemalog.router.session.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.mysql.server.TextResult;
import io.schemalog.router.forwarding.ForwardedSql;
import io.schemalog.router.forwarding.StatefulSql;
import io.schemalog.router.routing.Target;
import io.schemalog.sql.routing.RoutineBody;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the bodies of stored routines, as far as an account may. Owned by one event loop. */
final class RoutineLookup {
  private static final Duration MAX_AGE = Duration.ofSeconds(10);
  private static final int MAX_ENTRY_COUNT = 10_000;
  private static final int MAX_BODY_LENGTH = 1 << 16;

  /**
   * The routines of one statement.
   *
   * @param check an expression that fails unless they are still those of {@code body}
   * @param invalidation makes the next statement read them again
   */
  record Routines(RoutineBody body, String check, Runnable invalidation) {}

  /** {@code isProcedure} is about the first of {@code names}; the others are functions. */
  private record Key(String account, int shard, boolean isProcedure, List<String> names) {}

  private final Cache<Key, Routines> cache =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .expireAfterWrite(MAX_AGE)
          .maximumSize(MAX_ENTRY_COUNT)
          .build();

  /** Continues with the routines of {@code statement}, or with null if it calls none. */
  void findRoutines(
      ForwardingSession session,
      StatefulSql statement,
      Target target,
      Consumer<@Nullable Routines> continuation) {
    if (statement.routines().isEmpty()) {
      continuation.accept(null);
      return;
    }
    Key key =
        new Key(
            session.connection.getUser(),
            target.shard(),
            statement.kind() == StatefulSql.Kind.CALL,
            statement.routines());
    Routines cached = cache.getIfPresent(key);
    if (cached != null) {
      continuation.accept(cached);
      return;
    }
    String query =
        IntStream.range(0, key.names().size())
            .mapToObj(index ->
                "CAST(LEFT(%1$s, %2$d) AS BINARY), SHA2(%1$s, 256)"
                    .formatted(formatBodyQuery(key, index), MAX_BODY_LENGTH))
            .collect(joining(", ", "SELECT ", " LIMIT 1"));
    ForwardedExecution.createStep(
            session,
            target,
            reply -> {
              Routines routines = readRoutines(key, requireNonNull(TextResult.decode(reply)));
              cache.put(key, routines);
              continuation.accept(routines);
            })
        .start(
            ForwardedSql.ofInternalRead(),
            query.getBytes(UTF_8),
            new Target(target.shard(), false),
            null,
            false);
  }

  /**
   * Returns what to assume of {@code found}, or of a statement without routines, once executors
   * have found {@code mismatchCount} times that its programs do more. Only they see a view's.
   */
  static @Nullable Routines widen(@Nullable Routines found, boolean usesView, int mismatchCount) {
    if (mismatchCount == 0 || (mismatchCount == 1 && found != null && !usesView)) {
      return found;
    }
    RoutineBody least =
        mismatchCount == 1 ? new RoutineBody(false, false, true) : RoutineBody.UNKNOWN;
    return found == null
        ? new Routines(least, "NULL", () -> {})
        : new Routines(least.combine(found.body), found.check, found.invalidation);
  }

  private Routines readRoutines(Key key, TextResult result) {
    RoutineBody combined = RoutineBody.PURE;
    List<String> conditions = new ArrayList<>();
    for (int index = 0; index < key.names().size(); index++) {
      String body = result.getText(2 * index);
      boolean isWhole = body != null && body.length() < MAX_BODY_LENGTH;
      combined =
          combined.combine(
              body != null && isWhole ? RoutineBody.analyze(body) : RoutineBody.UNKNOWN);
      conditions.add(
          "SHA2(%s, 256) <=> '%s'"
              .formatted(formatBodyQuery(key, index), result.getText(2 * index + 1)));
    }
    // The function's error quotes its argument.
    String check =
        "UUID_TO_BIN(IF(%s, NULL, 'a stored function has changed, or differs between shards'))"
            .formatted(String.join(" AND ", conditions));
    return new Routines(combined, check, () -> cache.invalidate(key));
  }

  /** A name with another database finds nothing. */
  private static String formatBodyQuery(Key key, int index) {
    return "(SELECT ROUTINE_DEFINITION FROM information_schema.ROUTINES WHERE ROUTINE_SCHEMA = DATABASE() AND ROUTINE_TYPE = '%s' AND ROUTINE_NAME = CONVERT(_utf8mb4 X'%s' USING utf8mb4) COLLATE utf8mb4_general_ci)"
        .formatted(
            key.isProcedure() && index == 0 ? "PROCEDURE" : "FUNCTION",
            HexFormat.of().formatHex(key.names().get(index).getBytes(UTF_8)));
  }
}
