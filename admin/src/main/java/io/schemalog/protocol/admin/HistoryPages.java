package io.schemalog.protocol.admin;

import io.schemalog.catalog.LogPosition;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.control.HistoryItem;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a shard's history page by page. */
public final class HistoryPages {
  private HistoryPages() {}

  /**
   * Passes every saved change to {@code action}, oldest first.
   *
   * @param server the server to read; null reads the leader, after all that it has acknowledged
   * @param table null for all tables
   * @return the latest change that the shard no longer keeps, or null if it keeps all
   */
  public static @Nullable LogPosition forEachItem(
      ControlClient control,
      int shard,
      @Nullable NodeName server,
      @Nullable String table,
      Consumer<HistoryItem> action) {
    NodeName source = server != null ? server : control.findLeader(shard);
    return forEachItemAfter(control, source, table, 0, action);
  }

  /** Like {@link #forEachItem}, for the changes after the log index {@code startIndex}. */
  public static @Nullable LogPosition forEachItemAfter(
      ControlClient control,
      NodeName source,
      @Nullable String table,
      long startIndex,
      Consumer<HistoryItem> action) {
    long afterIndex = startIndex;
    while (true) {
      ControlResponse.History page =
          (ControlResponse.History)
              control.call(source, new ControlRequest.GetHistory(table, afterIndex));
      page.items().forEach(action);
      if (!page.hasMore()) {
        return page.lastEvicted();
      }
      afterIndex = page.items().getLast().position().index();
    }
  }
}
