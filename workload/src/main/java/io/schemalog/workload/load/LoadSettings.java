package io.schemalog.workload.load;

/**
 * The parameters of one generator process.
 *
 * @param requestsPerSecond this process's mean arrival rate
 * @param tables those that get requests and are audited
 * @param changingTableCount how many of the busiest tables are reported as changing
 * @param readOnlyTableCount how many of the least busy tables get no writes, so that they can be
 *     swapped with their shadow tables
 * @param generatorIndex this process's index among the {@code generatorCount} that run together
 */
public record LoadSettings(
    Workload workload,
    double requestsPerSecond,
    int threadCount,
    ClientSettings clients,
    TableRange tables,
    int changingTableCount,
    int readOnlyTableCount,
    int generatorIndex,
    int generatorCount,
    long seed) {
  public LoadSettings {
    if (!(requestsPerSecond > 0)
        || threadCount < 1
        || clients.connectionCount() < 2 * threadCount) {
      throw new IllegalArgumentException(
          "expected a positive rate, at least one thread and two connections per thread; got rate %s, %d threads and %d connections"
              .formatted(requestsPerSecond, threadCount, clients.connectionCount()));
    }
  }
}
