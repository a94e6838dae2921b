package io.schemalog.server.query;

import io.schemalog.protocol.query.QueryRequest;
import io.schemalog.server.storage.StagedLookup;
import io.schemalog.server.storage.StoredTable;

/** An experiment: takes one poll's reads through their cache misses stage by stage. */
final class ReadBatch {
  static final boolean IS_ON = System.getProperty("sun.java.command").contains(" shard0-" + System.getenv("STAGED") + " ");
  static final ThreadLocal<ReadBatch> CURRENT = ThreadLocal.withInitial(ReadBatch::new);
  private static final int CAPACITY = 32;
  private final StandInExecutor[] executors = new StandInExecutor[CAPACITY];
  private final RouterConnection[] connections = new RouterConnection[CAPACITY];
  private final QueryRequest.Execute[] reads = new QueryRequest.Execute[CAPACITY];
  private final long[] terms = new long[CAPACITY];
  private final StoredTable[] tables = new StoredTable[CAPACITY];
  private final StagedLookup lookup = new StagedLookup();
  private final Runnable task = this::run;
  private int size;
  long sink;
  long batchCount;
  long readCount;

  static volatile int processMode;
  private int mode;
  private long lastCpu;
  private int switchCount;
  private final long[] cpu = new long[3];
  private final long[] counts = new long[3];

  /** The mode changes every half second: 0 identifies every table, 1 does not, and 2 also stages. */
  int countRead() {
    int current = (int) (System.currentTimeMillis() / 500 % 3);
    if (current != mode) {
      long now = java.lang.management.ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      cpu[mode] += now - lastCpu;
      lastCpu = now;
      mode = current;
      processMode = current;
      if (++switchCount % 42 == 0) {
        System.out.printf("MODES %.1f %.1f %.1f%n", cpu[0] / 1e3 / counts[0], cpu[1] / 1e3 / counts[1], cpu[2] / 1e3 / counts[2]);
        java.util.Arrays.fill(cpu, 0);
        java.util.Arrays.fill(counts, 0);
      }
    }
    counts[mode]++;
    return mode;
  }

  void add(StandInExecutor executor, RouterConnection connection, QueryRequest.Execute read, long term) {
    if (size == 0) {
      executor.getContext().loop().execute(task);
    }
    executors[size] = executor;
    connections[size] = connection;
    reads[size] = read;
    terms[size] = term;
    if (++size == CAPACITY) {
      run();
    }
  }

  private void run() {
    int count = size;
    size = 0;
    long sum = 0;
    for (int i = 0; i < count; i++) sum += reads[i].table().hashCode();
    for (int i = 0; i < count; i++) sum += executors[i].getContext().rows().getTableCount();
    for (int i = 0; i < count; i++) tables[i] = executors[i].getContext().rows().findTable(reads[i].table());
    for (int i = 0; i < count; i++) sum += executors[i].getContext().log().appliedIndex() + executors[i].getContext().log().commitIndex();
    for (int i = 0; i < count; i++) sum += executors[i].getContext().state().getSchemaIndex() + (executors[i].findWritePath() == null ? 0 : 1);
    for (int i = 0; i < count; i++) sum += connections[i].getChannel().isWritable() ? 1 : 0;
    sum += lookup.touch(tables, count);
    sink += sum;
    for (int i = 0; i < count; i++) executors[i].executeNow(connections[i], reads[i], terms[i]);
    readCount += count;
    if (++batchCount % 20000 == 0) { System.out.println("BATCH " + readCount / 20000.0); readCount = 0; }
  }
}
