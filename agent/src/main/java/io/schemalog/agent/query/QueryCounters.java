package io.schemalog.agent.query;

import io.schemalog.protocol.query.QueryResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** What a server's query service has done since it started. Owned by the event loop. */
public final class QueryCounters {
  private final Map<Class<?>, long[]> responseCounts = new HashMap<>();

  /** Nearly every response has this type, and the map would cost it four cache misses. */
  private long rowsResponseCount;

  private int pendingCount;

  /** Returns the number of requests that have no response yet. */
  public int getPendingCount() {
    return pendingCount;
  }

  /** Returns the number of responses by the name of their type. */
  public Map<String, Long> getResponseCounts() {
    Map<String, Long> counts = new TreeMap<>();
    responseCounts.forEach((type, count) -> counts.put(type.getSimpleName(), count[0]));
    if (rowsResponseCount > 0) {
      counts.put(QueryResponse.Rows.class.getSimpleName(), rowsResponseCount);
    }
    return counts;
  }

  void recordRequest() {
    pendingCount++;
  }

  void recordResponse(QueryResponse response) {
    pendingCount--;
    if (response instanceof QueryResponse.Rows) {
      rowsResponseCount++;
    } else {
      responseCounts.computeIfAbsent(response.getClass(), _ -> new long[1])[0]++;
    }
  }
}
