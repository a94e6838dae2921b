package io.schemalog.router.web.monitor;

import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.admin.HistoryPages;
import io.schemalog.protocol.cluster.NodeName;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** The names that one server's history has dropped or renamed. Each read continues the last. */
final class RemovedTables {
  private final ControlClient control;
  private final NodeName server;
  private final SortedSet<String> names = new TreeSet<>();
  private long readIndex;

  RemovedTables(ControlClient control, NodeName server) {
    this.control = control;
    this.server = server;
  }

  /** Includes names that are in use again. Blocks. */
  synchronized List<String> readNames() {
    var _ =
        HistoryPages.forEachItemAfter(
            control,
            server,
            null,
            readIndex,
            item -> {
              readIndex = item.position().index();
              if (item.fingerprint() == null) {
                names.add(item.table());
              }
            });
    return List.copyOf(names);
  }
}
