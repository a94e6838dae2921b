package io.schemalog.cli.bench;

import io.schemalog.cli.ExitStatus;
import io.schemalog.workload.dataset.SchemaChangeKind;
import io.schemalog.workload.dataset.Table;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints the DDL of the benchmark's tables. */
@Command(
    name = "statements",
    description =
        "Prints DDL for the benchmark's busiest tables, to pass to 'rollout start --file'.",
    footer = "%nExample:%n  schemalog bench statements expand --round 1 > expand.sql")
final class StatementsCommand implements Callable<Integer> {
  static final int DEFAULT_TABLE_COUNT = 10;

  @Parameters(
      paramLabel = "CHANGE",
      arity = "1..*",
      description = "Any of ${COMPLETION-CANDIDATES}, in any case.")
  private List<SchemaChangeKind> kinds = List.of();

  @Option(
      names = "--tables",
      paramLabel = "N",
      description = "How many tables to change (default: 10).")
  private int tableCount = DEFAULT_TABLE_COUNT;

  @Option(
      names = "--round",
      paramLabel = "N",
      description = "Names the added column; use a higher one each time (default: 1).")
  private int round = 1;

  @Override
  public Integer call() {
    if (round < 1 || tableCount < 1) {
      throw new IllegalArgumentException("--round and --tables must be at least 1");
    }
    List<Table> tables = IntStream.range(0, tableCount).mapToObj(Table::ofIndex).toList();
    kinds.forEach(kind -> System.out.print(kind.buildScript(tables, round)));
    return ExitStatus.SUCCESS;
  }
}
