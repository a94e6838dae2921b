package io.schemalog.replication.storage;

import org.jspecify.annotations.Nullable;

/** The {@link SharedLog shared logs} that a member can reach. Thread-safe. */
public interface SharedLogs {
  SharedLogs NONE =
      new SharedLogs() {
        @Override
        public @Nullable SharedLog getActiveLog() {
          return null;
        }

        @Override
        public @Nullable SharedLogContent readLog(long logId) {
          return null;
        }
      };

  /** Returns the log to write to, or null if the member is to sync its own segments. */
  @Nullable SharedLog getActiveLog();

  /** Returns the records of an earlier or running process's log, or null if it does not exist. */
  @Nullable SharedLogContent readLog(long logId);
}
