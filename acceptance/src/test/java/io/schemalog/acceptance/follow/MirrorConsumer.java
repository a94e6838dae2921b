package io.schemalog.acceptance.follow;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.Column;
import io.schemalog.catalog.TableDefinition;
import io.schemalog.protocol.rpc.Deadline;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.Row;
import io.schemalog.stream.StreamRefusedException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Mirrors one shard's table from the stream, and records the transactions that it sees. It restarts
 * from its checkpoint every few seconds. Used by one thread at a time.
 */
final class MirrorConsumer {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration RESTART_INTERVAL = Duration.ofSeconds(4);

  private final Path clusterDirectory;
  private final ReaderOptions options;
  private final Consumer<String> violations;
  private final Map<String, Map<String, String>> rows = new HashMap<>();
  private final List<LoggedTransaction> transactions = new ArrayList<>();
  private @Nullable Checkpoint checkpoint;
  private boolean isInsideTransaction;
  private boolean isInsideSnapshot;
  private boolean hasFailed;
  private long rowCount;

  MirrorConsumer(Path clusterDirectory, ReaderOptions options, Consumer<String> violations) {
    this.clusterDirectory = clusterDirectory;
    this.options = options;
    this.violations = violations;
  }

  /** Reads until {@code isDone}, and leaves a checkpoint between two transactions. */
  void readUntil(BooleanSupplier isDone) {
    while (!hasFailed && !isDone.getAsBoolean()) {
      Deadline restart = Deadline.after(RESTART_INTERVAL);
      read(options, () -> restart.hasPassed() || isDone.getAsBoolean());
    }
  }

  /** Reads all that the shard has saved. */
  void catchUp() {
    read(options.untilNow(true), () -> false);
  }

  Map<String, Map<String, String>> getRows() {
    return rows;
  }

  List<LoggedTransaction> getTransactions() {
    return transactions;
  }

  long getRowCount() {
    return rowCount;
  }

  private void read(ReaderOptions readerOptions, BooleanSupplier isDone) {
    Deadline deadline = Deadline.after(READ_TIMEOUT);
    try (ChangeStreamReader reader =
        ChangeStreamReader.open(clusterDirectory, readerOptions.resume(checkpoint))) {
      while (!reader.isFinished()
          && (isInsideTransaction || isInsideSnapshot || !isDone.getAsBoolean())) {
        if (deadline.hasPassed()) {
          throw new IllegalStateException("timed out at " + reader.getCheckpoint().toJson());
        }
        reader.poll(POLL_TIMEOUT).forEach(this::applyEvent);
      }
      checkpoint = reader.getCheckpoint();
    } catch (StreamRefusedException e) {
      violations.accept("a retained position was refused: " + e.getMessage());
      hasFailed = true;
    } catch (RuntimeException e) {
      violations.accept("the consumer failed: " + e);
      hasFailed = true;
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private void applyEvent(ChangeEvent event) {
    switch (event) {
      case ChangeEvent.RowChanged change -> applyRow(change);
      case ChangeEvent.SchemaChanged change -> {
        List<String> columns = listColumns(requireNonNull(change.tables().getFirst().after()));
        rows.values().forEach(row -> row.keySet().retainAll(columns));
        String gtid = change.gtid();
        if (gtid != null) {
          transactions.add(new LoggedTransaction(gtid, true, String.join(",", columns)));
        }
      }
      case ChangeEvent.SnapshotStarted _ -> {
        rows.clear();
        isInsideSnapshot = true;
      }
      case ChangeEvent.SnapshotCompleted _ -> isInsideSnapshot = false;
      case ChangeEvent.ChangePassed _ -> {}
    }
  }

  private void applyRow(ChangeEvent.RowChanged change) {
    rowCount++;
    String key = String.valueOf(change.latestImage().get("id"));
    Map<String, String> mirrored =
        change.after() == null ? rows.remove(key) : rows.put(key, readValues(change.after()));
    if (!Objects.equals(mirrored, change.before() == null ? null : readValues(change.before()))) {
      violations.accept(
          "the row before the event at " + change.position() + " is not the mirror's");
    }
    if (!isInsideSnapshot) {
      if (!isInsideTransaction) {
        String columns = String.join(",", listColumns(change.definition())).intern();
        transactions.add(new LoggedTransaction(String.valueOf(change.gtid()), false, columns));
      }
      isInsideTransaction = !change.lastInTransaction();
    }
  }

  private Map<String, String> readValues(Row row) {
    Map<String, String> values = new HashMap<>();
    for (String name : listColumns(row.definition())) {
      Object value = row.get(name);
      if (value != null) {
        values.put(name, value.toString());
        if (!name.equals("id") && !value.toString().startsWith(name + ":")) {
          violations.accept("column " + name + " has another column's value: " + value);
        }
      }
    }
    return values;
  }

  private static List<String> listColumns(TableDefinition definition) {
    return definition.columns().stream().map(Column::name).toList();
  }
}
