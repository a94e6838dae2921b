package io.schemalog.workload.tracker;

/** What the workers count. Bytes are frames in both directions, without TCP and TLS overhead. */
enum Counter {
  CPU_MICROS,
  HEARTBEAT_BYTES,
  NOTIFICATION_BYTES,
  NOTIFICATION_MESSAGES,
  DEFINITIONS;

  long get(long[] counters) {
    return counters[ordinal()];
  }
}
