package io.schemalog.workload.result;

/**
 * A time at which {@code observer} first had a shard's schema position {@code index}.
 *
 * @param observer a router's name, or {@link #LOG} for the log entry's own timestamp
 */
public record SchemaSighting(String observer, int shard, long index, long epochMillis) {
  public static final String LOG = "log";
}
