package io.schemalog.workload.history;

import io.schemalog.catalog.Fingerprint;
import io.schemalog.protocol.cluster.NodeName;
import io.schemalog.protocol.control.HistoryItem;
import io.schemalog.workload.dataset.Dataset;
import java.util.List;
import java.util.Map;

/**
 * What the cluster holds once the load and the faults have ended.
 *
 * @param histories each server's saved changes
 * @param columnNames the column names of each definition in the histories
 * @param fullStream a read of the stream from the start of the run to its end
 * @param revisions each row's revision, by {@link Dataset#getRowIndex}
 */
public record FinalState(
    Map<NodeName, List<HistoryItem>> histories,
    Map<Fingerprint, List<String>> columnNames,
    ReaderSession fullStream,
    long[] revisions) {

  public List<HistoryItem> getHistory(int shard) {
    return histories.getOrDefault(NodeName.server(shard, 0), List.of());
  }
}
