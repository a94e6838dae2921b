package io.schemalog.sql.drift;

import io.schemalog.catalog.Catalog;
import io.schemalog.sql.ddl.render.SqlText;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** The statements and comments of a repair, for each shard. Confined to one thread. */
public final class RepairScript {
  private final boolean allowsBreaking;
  private final NavigableMap<Integer, List<String>> linesByShard = new TreeMap<>();
  private boolean hasOmissions;

  RepairScript(boolean allowsBreaking) {
    this.allowsBreaking = allowsBreaking;
  }

  public boolean isEmpty() {
    return linesByShard.isEmpty();
  }

  /** Returns whether the script has a "not repaired" comment. */
  public boolean hasOmissions() {
    return hasOmissions;
  }

  /** Returns the script for the mysql client, connected to a router. */
  public String format() {
    return format(shard -> "USE `" + Catalog.DATABASE_NAME + ":" + shard + "`;");
  }

  /** Returns the script, in which {@code preamble} gives the lines that select each shard. */
  public String format(IntFunction<String> preamble) {
    StringBuilder text = new StringBuilder();
    linesByShard.forEach((shard, lines) ->
        text.append(
            "-- shard %d\n%s\n%s\n"
                .formatted(shard, preamble.apply(shard), String.join("\n", lines))));
    return text.toString();
  }

  /** Returns {@code losses}, or throws an {@link UnrepairableException} if they are not allowed. */
  List<String> checkLosses(List<String> losses) {
    if (!allowsBreaking && !losses.isEmpty()) {
      throw new UnrepairableException(
          "it needs --allow-breaking, because it " + String.join(", and ", losses));
    }
    return losses;
  }

  void addStatements(int shard, List<String> comments, List<String> statements) {
    comments.forEach(comment -> addComment(shard, comment));
    statements.forEach(statement -> addLine(shard, statement + ";"));
  }

  void dropTables(int shard, List<String> tables) {
    List<String> names = tables.stream().map(SqlText::quoteIdentifier).toList();
    addStatements(
        shard,
        checkLosses(names.stream().map(name -> "discards the data of table " + name).toList()),
        names.stream().map(name -> "DROP TABLE " + name).toList());
  }

  public void addOmission(int shard, Collection<String> tables, String reason) {
    hasOmissions = true;
    addComment(shard, "not repaired in table " + String.join(", ", tables) + ": " + reason);
  }

  /** A line break in a name would end the comment. */
  private void addComment(int shard, String text) {
    addLine(shard, "-- " + text.replaceAll("\\R", " "));
  }

  private void addLine(int shard, String line) {
    linesByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(line);
  }
}
