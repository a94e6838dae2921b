package io.schemalog.mysqlquery.pool;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.schemalog.catalog.SqlException;
import io.schemalog.mysqlquery.pool.ProgramWalk.Name;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Reads the stored programs that a statement can reach. No sentinel notices a change of a routine,
 * so each result comes from a query that began after its request. Concurrent requests share one.
 * See journal/stored-program-state.md. Owned by the event loop.
 */
final class ProgramInspector {
  private static final int MAX_CACHED_LENGTH = 4 << 20;
  private static final int NAME_BYTES = 256;

  private record Key(ShardDatabase database, List<String> objectNames, boolean isWrite) {}

  private record Request(Consumer<StoredPrograms> onFound, Consumer<Exception> onFailure) {}

  /** The latest walk, which holds for as long as MySQL returns the same {@code rows}. */
  private record Result(List<Map<String, String>> rows, ProgramWalk walk) {
    int estimateBytes() {
      return NAME_BYTES * walk.names.size()
          + rows.stream().mapToInt(row -> row.getOrDefault("body", "").length()).sum();
    }
  }

  private final SideEffectInspector inspector;
  private final String account;

  /** For each key with a running query, the requests that need the next one. */
  private final Map<Key, List<Request>> waitingRequests = new HashMap<>();

  private final Cache<Key, Result> results =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CACHED_LENGTH)
          .weigher((Key _, Result result) -> result.estimateBytes())
          .build();

  /** {@code account} is the one with which {@code inspector} connects. */
  ProgramInspector(SideEffectInspector inspector, String account) {
    this.inspector = inspector;
    this.account = account;
  }

  /** Either call is a later task. A refusal is error 1235. */
  void findPrograms(
      ShardDatabase database,
      List<String> objectNames,
      boolean isWrite,
      Consumer<StoredPrograms> onFound,
      Consumer<Exception> onFailure) {
    Key key = new Key(database, objectNames, isWrite);
    boolean isRunning = waitingRequests.containsKey(key);
    waitingRequests
        .computeIfAbsent(key, _ -> new ArrayList<>())
        .add(new Request(onFound, onFailure));
    if (!isRunning) {
      startNextQuery(key);
    }
  }

  private void startNextQuery(Key key) {
    List<Request> requests = waitingRequests.remove(key);
    if (requests != null && !requests.isEmpty()) {
      waitingRequests.put(key, new ArrayList<>());
      Result former = results.getIfPresent(key);
      readObjects(
          key, former == null ? new LinkedHashSet<>(listRoots(key)) : former.walk.names, requests);
    }
  }

  private void readObjects(Key key, Set<Name> names, List<Request> requests) {
    Consumer<Exception> fail =
        failure -> {
          startNextQuery(key);
          requests.forEach(request -> request.onFailure.accept(failure));
        };
    inspector.readObjects(
        ProgramWalk.formatQuery(names),
        rows -> {
          ProgramWalk walk = getWalk(key, rows);
          if (!names.containsAll(walk.names)) {
            Set<Name> allNames = new LinkedHashSet<>(names);
            allNames.addAll(walk.names);
            readObjects(key, allNames, requests);
            return;
          }
          StoredPrograms programs;
          try {
            programs = walk.getPrograms();
          } catch (SqlException refusal) {
            fail.accept(refusal);
            return;
          }
          startNextQuery(key);
          requests.forEach(request -> request.onFound.accept(programs));
        },
        fail);
  }

  private ProgramWalk getWalk(Key key, List<Map<String, String>> rows) {
    Result result = results.getIfPresent(key);
    if (result == null || !result.rows.equals(rows)) {
      result =
          new Result(
              rows, new ProgramWalk(key.database, listRoots(key), key.isWrite, rows, account));
      results.put(key, result);
    }
    return result.walk;
  }

  private List<Name> listRoots(Key key) {
    return key.objectNames.stream()
        .flatMap(name -> {
          // Only a routine can be in another database, and its name may also just have a dot.
          int dot = name.indexOf('.');
          Name own = new Name(key.database.name, name);
          return dot < 0
              ? Stream.of(own)
              : Stream.of(own, new Name(name.substring(0, dot), name.substring(dot + 1)));
        })
        .toList();
  }
}
