package io.schemalog.workload.load;

import io.schemalog.workload.dataset.DatasetColumn;
import io.schemalog.workload.dataset.Table;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The names by which the load refers to {@link DatasetColumn#SELLER_ID} in the changing tables.
 * With two, each statement draws one, like an application that is halfway through a deployment.
 * Thread-safe.
 */
public final class SellerNames {
  /** No statement with an earlier name is still awaited this long after {@link #setNames}. */
  public static final Duration DRAIN_TIME = RequestTracker.ANSWER_TIMEOUT.plusSeconds(1);

  private final int changingTableCount;
  private volatile List<String> names = List.of(DatasetColumn.SELLER_ID.getName());

  SellerNames(int changingTableCount) {
    this.changingTableCount = changingTableCount;
  }

  public void setNames(String... newNames) {
    names = List.of(newNames);
  }

  /**
   * Returns whether the next statement on {@code table} uses the name that it did not start with.
   */
  boolean drawAlias(Table table) {
    List<String> current = names;
    return table.index() < changingTableCount
        && current
            .get(ThreadLocalRandom.current().nextInt(current.size()))
            .equals(DatasetColumn.SELLER_ID_ALIAS);
  }
}
