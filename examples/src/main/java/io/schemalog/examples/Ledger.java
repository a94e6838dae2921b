package io.schemalog.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.schemalog.stream.AtomicFile;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.Checkpoint;
import io.schemalog.stream.Row;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Totals per account with the checkpoint that they reflect. They are kept per shard, because a
 * snapshot restarts, and a table is truncated, on one shard at a time.
 */
final class Ledger {
  static final String TABLE = "invoice";

  private static final String ACCOUNT = "account_id";
  private static final String AMOUNT = "amount";
  private static final String HEADER = "billing-ledger 1";

  private final Map<Integer, Map<Long, BigDecimal>> totalsByShard = new TreeMap<>();
  private @Nullable Checkpoint checkpoint;

  /** Reads the header line, the checkpoint line, and one line per shard and account. */
  static Ledger read(Path file) throws IOException {
    Ledger ledger = new Ledger();
    if (Files.exists(file)) {
      List<String> lines = Files.readAllLines(file);
      if (lines.size() < 2 || !lines.getFirst().equals(HEADER)) {
        throw new IOException(file + " does not start with '" + HEADER + "' and a checkpoint");
      }
      ledger.checkpoint = Checkpoint.parse(lines.get(1));
      for (String line : lines.subList(2, lines.size())) {
        String[] fields = line.split("\t", -1);
        ledger.add(
            Integer.parseInt(fields[0]), Long.parseLong(fields[1]), new BigDecimal(fields[2]));
      }
    }
    return ledger;
  }

  @Nullable Checkpoint getCheckpoint() {
    return checkpoint;
  }

  void apply(ChangeEvent event) {
    int shard = event.position().shard();
    switch (event) {
      case ChangeEvent.RowChanged change -> {
        addRow(shard, change.before(), BigDecimal.ONE.negate());
        addRow(shard, change.after(), BigDecimal.ONE);
      }
      case ChangeEvent.SchemaChanged change -> {
        SnapshotRequiredException.checkTableKeepsItsName(change);
        ChangeEvent.ChangedTable table = change.tables().getFirst();
        if (table.rowSource() == null) {
          totalsByShard.remove(shard);
        } else {
          SnapshotRequiredException.checkValuesAreKept(table, List.of(ACCOUNT, AMOUNT));
        }
      }
      case ChangeEvent.SnapshotStarted _ -> totalsByShard.remove(shard);
      case ChangeEvent.SnapshotCompleted _, ChangeEvent.ChangePassed _ -> {}
    }
  }

  /** Stores the totals and {@code newCheckpoint}, which covers the applied events, in one write. */
  void commit(Checkpoint newCheckpoint, Path file) throws IOException {
    if (newCheckpoint.equals(checkpoint)) {
      return;
    }
    StringBuilder text = new StringBuilder(HEADER + "\n" + newCheckpoint.toJson() + "\n");
    totalsByShard.forEach((shard, totals) ->
        totals.forEach(
            (account, total) -> text.append(shard + "\t" + account + "\t" + total + "\n")));
    AtomicFile.write(file, text.toString().getBytes(UTF_8));
    checkpoint = newCheckpoint;
  }

  /** Returns the totals that are not zero, by account. */
  SortedMap<Long, BigDecimal> getTotals() {
    SortedMap<Long, BigDecimal> merged = new TreeMap<>();
    for (Map<Long, BigDecimal> totals : totalsByShard.values()) {
      totals.forEach((account, total) -> merged.merge(account, total, BigDecimal::add));
    }
    merged.values().removeIf(total -> total.signum() == 0);
    return merged;
  }

  private void addRow(int shard, @Nullable Row row, BigDecimal sign) {
    BigDecimal amount = row == null ? null : row.getDecimal(AMOUNT);
    if (row != null && amount != null) {
      add(shard, row.getLong(ACCOUNT), amount.multiply(sign));
    }
  }

  private void add(int shard, long account, BigDecimal amount) {
    totalsByShard
        .computeIfAbsent(shard, _ -> new HashMap<>())
        .merge(account, amount, BigDecimal::add);
  }
}
