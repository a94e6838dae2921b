package io.schemalog.cli.schema;

import static java.util.Objects.requireNonNull;

import io.schemalog.catalog.LogPosition;
import io.schemalog.catalog.SqlError;
import io.schemalog.catalog.SqlException;
import io.schemalog.catalog.TableVersion;
import io.schemalog.catalog.UnknownDefinitions;
import io.schemalog.cli.ClusterOption;
import io.schemalog.cli.CommandException;
import io.schemalog.cli.ExitStatus;
import io.schemalog.cli.SchemaReplayCommand;
import io.schemalog.cli.Times;
import io.schemalog.protocol.admin.ControlClient;
import io.schemalog.protocol.control.ControlRequest;
import io.schemalog.protocol.control.ControlResponse;
import io.schemalog.protocol.transport.NettyEventLoop;
import io.schemalog.sql.ddl.render.CreateTableText;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code schema show}, {@code check}, {@code diff} and {@code replay}. */
@Command(
    name = "schema",
    description = "Shows and compares table definitions.",
    footer = "%nExample:%n  schemalog schema show --table invoice --shard 0",
    subcommands = {SchemaCheckCommand.class, SchemaDiffCommand.class, SchemaReplayCommand.class})
public final class SchemaCommand {
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);

  @Command(
      name = "show",
      description = "Prints a table's definition now, at a position or at a time.",
      footer =
          "%nExamples:%n  schemalog schema show --table invoice --at 17:3:902%n  schemalog schema show --table invoice --shard 17 --at 2027-01-07T12:00:00Z")
  void show(
      @Mixin ClusterOption cluster,
      @Option(names = "--table", required = true, paramLabel = "T", description = "The table.")
          String table,
      @Option(
              names = "--shard",
              paramLabel = "S",
              description = "The shard, unless --at is a position.")
          @Nullable Integer shard,
      @Option(
              names = "--at",
              paramLabel = "POSITION|TIME",
              description = "A position, or a time with a zone (default: now).")
          @Nullable String at) {
    LogPosition position = at != null && at.matches("\\d+:.*") ? LogPosition.parse(at) : null;
    Instant time = at != null && position == null ? parseTime(at) : null;
    if ((shard == null) == (position == null)) {
      throw new IllegalArgumentException(
          time != null
              ? "--at with a time needs --shard"
              : "pass either --shard or --at with a position");
    }
    try (NettyEventLoop loop = cluster.startAdminLoop()) {
      ControlResponse response =
          position != null
              ? PositionRefusals.callAt(
                  loop, position, new ControlRequest.GetDefinition(table, position))
              : new ControlClient(loop)
                  .callLeader(
                      loop.getDirectory().config().checkShard(requireNonNull(shard)),
                      time == null
                          ? new ControlRequest.DescribeTables(List.of(table))
                          : new ControlRequest.GetDefinitionAtTime(table, time.toEpochMilli()));
      if (!(response instanceof ControlResponse.Tables found)) {
        throw new CommandException(
            ExitStatus.POSITION_PRUNED,
            "shard "
                + shard
                + " no longer has its definitions of "
                + at
                + (loop.getDirectory().config().findMysql() == null
                    ? ""
                    : ", or has not followed MySQL at that time")
                + "; 'history' lists the changes that it keeps");
      }
      TableVersion version = found.tables().get(table);
      if (version == null) {
        throw new CommandException(
            ExitStatus.FAILURE,
            "table '"
                + table
                + "' does not exist"
                + (shard == null ? "" : " on shard " + shard)
                + (at == null ? "" : " at " + at));
      } else if (UnknownDefinitions.isPlaceholder(version.definition())) {
        throw new CommandException(
            ExitStatus.POSITION_PRUNED,
            "the definition that table '%s' got at %s is unknown: it came from another database, and MySQL replaced it before it was read"
                .formatted(table, version.position()));
      }
      System.out.println(
          "-- saved at "
              + version.position()
              + ", fingerprint "
              + version.fingerprint()
              + "\n"
              + CreateTableText.format(table, version.definition())
              + ";");
    } catch (SqlException e) {
      if (time != null && e.error() == SqlError.WRONG_ARGUMENTS) {
        throw new CommandException(ExitStatus.POSITION_PRUNED, requireNonNull(e.getMessage()));
      }
      throw e;
    }
  }

  private static Instant parseTime(String text) {
    Instant time =
        Times.parse(
            text,
            "invalid --at '"
                + text
                + "': expected a position such as 17:3:902, or a time with a zone such as 2027-01-07T12:00:00Z");
    if (time.isBefore(Instant.EPOCH) || time.isAfter(Instant.now().plus(MAX_CLOCK_SKEW))) {
      throw new IllegalArgumentException("--at " + text + " is in the future or before 1970");
    }
    return time;
  }
}
