package io.schemalog.cli.bench;

import picocli.CommandLine.Command;

/** Groups the load generator, the benchmarks and the fault harness. */
@Command(
    name = "bench",
    description = "The load generator, the benchmarks and the fault harness.",
    footer =
        "%nExample:%n  schemalog bench prepare%n  schemalog bench run --rate 10000 --duration 1m",
    subcommands = {
      FleetCommand.class,
      PrepareCommand.class,
      RunCommand.class,
      ConsumeCommand.class,
      MonitorCommand.class,
      ReportCommand.class,
      StatementsCommand.class,
      FaultsCommand.class,
      ChangesCommand.class,
      NotificationCommand.class,
      ColdStartCommand.class,
      HistoryCostCommand.class,
    })
public final class BenchCommand {}
