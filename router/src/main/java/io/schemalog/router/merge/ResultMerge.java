package io.schemalog.router.merge;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.SqlException;
import io.schemalog.mysql.query.StatementPayload;
import io.schemalog.mysql.server.ConnectionBudget;
import io.schemalog.mysql.wire.Marker;
import io.schemalog.mysql.wire.PacketWriter;
import io.schemalog.sql.merge.MergePlan;
import io.schemalog.sql.merge.Sql;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns the replies of several shards into one. It reads a shard's chunks only as the client takes
 * the result, so a slow client stops the shards. Owned by one event loop.
 */
public final class ResultMerge {
  private static final int CHUNK_BYTES = 32 << 10;
  private static final int MAX_UNCONSUMED_CHUNK_COUNT = 4;
  private static final int MAX_WARNING_COUNT = 0xFFFF;

  /** What a merge needs of its statement. */
  public interface Host {
    /** Throws unless the versions on which all shards have begun their replies can be merged. */
    void checkVersions();

    /** Runs {@code statement}, which has no tables, on any server. */
    void runEvaluation(StatementPayload statement, Input input);

    void sendChunk(byte[] content, Runnable onConsumed);

    /**
     * Ends the reply. Further chunks are discarded.
     *
     * @param errorNumber that of MySQL's error with which {@code content} ends, or 0
     */
    void sendLastChunk(byte[] content, int errorNumber);

    /** Ends the reply with the router's own error. Further chunks are discarded. */
    void fail(RuntimeException error);
  }

  /** Receives the chunks of one server's reply, including its last. */
  public final class Input {
    private final ShardReply reply = new ShardReply(memory);

    private Input() {}

    public void addChunk(byte[] content, Runnable onConsumed) {
      if (isFinished) {
        onConsumed.run();
        return;
      }
      try {
        reply.addChunk(content, onConsumed);
      } catch (SqlException refusal) {
        close();
        host.fail(refusal);
      }
      pump();
    }
  }

  private final MergePlan plan;
  private final StatementEncoder encoder;
  private final RowLimit limit;
  private final MergeMemory memory;
  private final Host host;
  private final boolean isLocking;
  private final List<ShardReply> replies = new ArrayList<>();
  private final PacketWriter output = new PacketWriter();
  private @Nullable ShardReply evaluationReply;

  /** The number of {@link #replies}, from the first, whose columns have arrived. */
  private int describedCount;

  // Set once all replies have begun.
  private List<ResultColumn> columns = List.of();
  private @Nullable RowSource rows;

  /** Replaces {@link #rows} if no row has to be decoded, counted or put in an order. */
  private @Nullable Concatenation concatenation;

  /** The number of {@link #replies}, from the first, that have been read to their ends. */
  private int exhaustedCount;

  private long rowCount;
  private int countedIndex;
  private long summarizedCount;
  private int unconsumedChunkCount;
  private boolean hasSentChunk;
  private boolean isPumping;
  private boolean needsPump;
  private boolean isFinished;

  /**
   * Creates a merge, for which {@link #addShard} must be called before any chunk arrives.
   *
   * @param arguments those of {@code original}, as far as they are decoded
   * @param settings the session's encoded {@code ConnectionSettings}
   */
  public ResultMerge(
      MergePlan plan,
      StatementPayload original,
      @Nullable Object[] arguments,
      byte[] settings,
      ConnectionBudget budget,
      Host host) {
    this.plan = plan;
    this.encoder = new StatementEncoder(original, arguments.length);
    boolean testsExistence = plan.summary() != null && plan.summary().testsExistence();
    this.limit =
        RowLimit.evaluate(plan, arguments, settings)
            .limitCount(testsExistence ? 1 : RowLimit.UNLIMITED);
    this.memory = new MergeMemory(budget);
    this.host = host;
    this.isLocking = original.kind() == StatementPayload.Kind.LOCKING_READ;
  }

  /** Returns the statement for each shard. Its own limit overrides {@code sql_select_limit}. */
  public StatementPayload createShardStatement() {
    long rowLimit = limit.count() == 0 ? 0 : plan.limitsShards() ? limit.getEnd() : Long.MAX_VALUE;
    return encoder.encodeWithNumber(
        Sql.concatenate(plan.shardSql(), " LIMIT "), rowLimit, plan.lockingSql());
  }

  /** Adds the shard whose rows follow those of the earlier ones that are otherwise equal. */
  public Input addShard() {
    Input input = new Input();
    replies.add(input.reply);
    return input;
  }

  /** Releases the memory, and discards all chunks from now on. */
  public void close() {
    isFinished = true;
    replies.forEach(ShardReply::discard);
    if (evaluationReply != null) {
      evaluationReply.discard();
    }
    memory.releaseAll();
  }

  /** Callbacks can arrive while it runs, as when a chunk is written at once. */
  private void pump() {
    needsPump = true;
    if (isPumping) {
      return;
    }
    isPumping = true;
    try {
      while (needsPump && !isFinished) {
        needsPump = false;
        if ((rows != null || tryBegin()) && tryCopyRows() && tryDrainShards()) {
          writeSummary();
          finish(createEnd(), 0);
        }
      }
    } catch (ShardReply.ServerError error) {
      if (!hasSentChunk) {
        output.clear();
      }
      finish(error.payload, error.getNumber());
    } catch (RuntimeException failure) {
      close();
      host.fail(failure);
    } finally {
      isPumping = false;
      if (isFinished) {
        memory.releaseAll();
      }
    }
  }

  private boolean tryBegin() {
    for (; describedCount < replies.size(); describedCount++) {
      if (replies.get(describedCount).readColumns() == null) {
        return false;
      }
    }
    host.checkVersions();
    Layout layout =
        new Layout(
            encoder.protocol,
            plan,
            replies.stream().map(reply -> requireNonNull(reply.readColumns())).toList());
    MergePlan.Summary summary = plan.summary();
    columns =
        summary == null
            ? layout.getVisibleColumns()
            : List.of(ResultColumn.createCount(summary.label()));
    countedIndex = summary == null ? -1 : layout.findIndex(summary.counted());
    output.beginPacket().writeLengthEncodedInteger(columns.size()).endPacket();
    columns.forEach(column -> column.writePacket(output));
    rows = createSteps(layout);
    if (plan.shardOrder().isEmpty()
        && plan.grouping() == null
        && summary == null
        && limit.equals(new RowLimit(0, RowLimit.UNLIMITED))
        && layout.keepsRows()) {
      concatenation = new Concatenation(replies);
    }
    return true;
  }

  private RowSource createSteps(Layout layout) {
    ShardMerge merged = new ShardMerge(layout, new KeyOrder(layout, plan.shardOrder()), replies);
    RowSource source = merged;
    MergePlan.Grouping grouping = plan.grouping();
    if (grouping != null) {
      KeyOrder order = new KeyOrder(layout, plan.shardOrder().subList(0, grouping.keyCount()));
      source = new GroupCombiner(layout, merged, order, grouping, memory);
    }
    if (plan.evaluation() != null) {
      source =
          new GroupEvaluator(layout, source, plan.evaluation(), encoder, memory, this::evaluate);
    }
    if (!plan.distinctKeys().isEmpty()) {
      source =
          new DuplicateFilter(
              source, KeyOrder.createAscending(layout, plan.distinctKeys()), memory);
    }
    return plan.finalOrder().isEmpty()
        ? source
        : new RowSorter(source, new KeyOrder(layout, plan.finalOrder()), limit.getEnd(), memory);
  }

  private ShardReply evaluate(StatementPayload statement) {
    Input input = new Input();
    evaluationReply = input.reply;
    host.runEvaluation(statement, input);
    return input.reply;
  }

  /** Returns whether the client has all its rows. */
  private boolean tryCopyRows() {
    RowSource source = requireNonNull(rows);
    while (limit.count() > 0 && rowCount < limit.getEnd()) {
      if (output.size() >= CHUNK_BYTES && !trySendChunk()) {
        return false;
      }
      if (concatenation != null) {
        if (concatenation.tryCopyRow(output)) {
          continue;
        }
        return concatenation.isExhausted();
      }
      byte[] @Nullable [] row = source.readRow();
      if (row == null) {
        return source.isExhausted() && !isFinished;
      } else if (rowCount++ >= limit.offset()) {
        addRow(row);
      }
    }
    return true;
  }

  private void addRow(byte[] @Nullable [] row) {
    if (plan.summary() == null) {
      encoder.protocol.writeRow(row, columns, output);
    } else if (countedIndex < 0 || row[countedIndex] != null) {
      summarizedCount++;
    }
  }

  private boolean trySendChunk() {
    if (unconsumedChunkCount >= MAX_UNCONSUMED_CHUNK_COUNT) {
      return false;
    }
    byte[] content = output.toByteArray();
    output.clear();
    unconsumedChunkCount++;
    hasSentChunk = true;
    host.sendChunk(
        content,
        () -> {
          unconsumedChunkCount--;
          pump();
        });
    return !isFinished;
  }

  /** Reading a limited reply to its end costs less than killing it, and shows a deadlock. */
  private boolean tryDrainShards() {
    for (;
        (plan.limitsShards() || isLocking) && exhaustedCount < replies.size();
        exhaustedCount++) {
      ShardReply reply = replies.get(exhaustedCount);
      while (reply.readRow() != null) {
        // The row is beyond the limit.
      }
      if (!reply.isExhausted()) {
        return false;
      }
    }
    return true;
  }

  private void writeSummary() {
    if (plan.summary() != null) {
      byte[] value = encoder.protocol.encodeNumber(columns.getFirst(), summarizedCount);
      encoder.protocol.writeRow(new byte[][] {value}, columns, output);
    }
  }

  private byte[] createEnd() {
    int warningCount = replies.stream().mapToInt(ShardReply::getWarningCount).sum();
    return new PacketWriter(8)
        .writeInt1(Marker.EOF)
        .writeZeros(4)
        .writeInt2(Math.min(warningCount, MAX_WARNING_COUNT))
        .toByteArray();
  }

  private void finish(byte[] lastPayload, int errorNumber) {
    close();
    output.beginPacket().writeBytes(lastPayload).endPacket();
    host.sendLastChunk(output.toByteArray(), errorNumber);
  }
}
