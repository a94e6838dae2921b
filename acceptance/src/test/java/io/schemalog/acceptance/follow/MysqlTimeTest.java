package io.schemalog.acceptance.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemalog.acceptance.CommandResult;
import io.schemalog.acceptance.ExternalTool;
import io.schemalog.acceptance.RequiresTool;
import io.schemalog.binlog.local.LocalMysql;
import io.schemalog.catalog.LogPosition;
import io.schemalog.launcher.JavaCommand;
import io.schemalog.protocol.control.SourceStatus;
import io.schemalog.stream.ChangeEvent;
import io.schemalog.stream.ChangeStreamReader;
import io.schemalog.stream.PositionPrunedException;
import io.schemalog.stream.ReaderOptions;
import io.schemalog.stream.StartPoint;
import io.schemalog.workload.mysql.ReplicaSet;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Times are those of MySQL's commits, and one that the log does not cover is refused. */
@RequiresTool(ExternalTool.MYSQL_SERVER)
final class MysqlTimeTest extends FollowedShardFixture {

  @Test
  void waitingReaderSkipsOnlyTheLeadingEarlierCommits() throws Exception {
    shard.startCluster();
    LogPosition end = readEvents(StartPoint.EARLIEST).getLast().position();
    Instant time = Instant.parse(readTime());
    String assignment = "SET original_commit_timestamp = 1000";
    shard.execute(assignment, "INSERT item VALUES (1, 'one')");
    shard.execute("INSERT item VALUES (2, 'two')", assignment, "INSERT item VALUES (3, 'three')");
    shard.waitUntilSaved();

    assertThat(readEvents(new StartPoint.After(end, 0, time))).hasSize(2);
  }

  @Test
  void eventsHaveCommitTimesAndRemainResumePoints() throws Exception {
    shard.startCluster();
    long commitMillis = Instant.now().minusSeconds(3_600).toEpochMilli();
    String assignment = "SET original_commit_timestamp = " + commitMillis * 1_000;
    shard.execute(assignment, "ALTER TABLE item DROP name", assignment, "INSERT item VALUES (1)");
    shard.waitUntilSaved();

    List<ChangeEvent> events = readEvents(StartPoint.EARLIEST);

    assertThat(shard.runForJson("stream", "--from", "earliest", "--until", "now"))
        .map(event -> event.path("source"))
        .filteredOn(source -> source.hasNonNull("gtid"))
        .map(source -> source.get("ts_ms").asLong())
        .containsExactly(commitMillis, commitMillis);
    assertThat(readEvents(StartPoint.findAfter(events.get(events.size() - 2)))).hasSize(1);
    assertThat(readEvents(StartPoint.findAfter(events.getLast()))).isEmpty();
  }

  @Test
  void changesDuringAnOutageKeepTheirCommitTimes() throws Exception {
    shard.startCluster();
    shard.run("cluster", "down").requireSuccess();
    shard.execute("INSERT item VALUES (1, 'one')", "ALTER TABLE item DROP name");
    String time = readTime();
    shard.execute("INSERT item VALUES (2)");
    shard.run("cluster", "up").requireSuccess();
    shard.waitUntilSaved();

    assertThat(showTable(time).requireSuccess()).contains("`id`").doesNotContain("`name`");
    assertThat(shard.runForJson("stream", "--from", time, "--until", "now"))
        .map(event -> event.path("after").toString())
        .containsExactly("{\"id\":2}");
  }

  @Test
  @RequiresTool({ExternalTool.MYSQL_SERVER, ExternalTool.FAKETIME})
  void timesThatTheShardsClockShowedTwiceAreRefused() throws Exception {
    shard.startCluster();
    String beforeError = readTime();
    shard.execute("INSERT item VALUES (1, 'one')");
    shard.waitUntilSaved();
    shard.run("cluster", "down").requireSuccess();
    List<String> command =
        new ArrayList<>(
            List.of(
                "env",
                ExternalTool.FAKETIME_PRELOAD,
                "FAKETIME=-1h",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                "FAKETIME_FORCE_MONOTONIC_FIX=0"));
    command.addAll(JavaCommand.createSchemalogCommand());
    command.addAll(
        List.of("cluster", "up", "--cluster", shard.getNodes().getDirectory().path().toString()));
    CommandResult.run(command).requireSuccess();
    shard.execute("ALTER TABLE item DROP name", "INSERT item VALUES (2)");
    shard.waitUntilSaved();
    assertThat(readEvents(StartPoint.now())).isEmpty();
    shard.run("cluster", "down").requireSuccess();
    shard.run("cluster", "up").requireSuccess();

    for (CommandResult result :
        List.of(
            showTable(beforeError), shard.run("stream", "--from", beforeError, "--until", "now"))) {
      assertThat(result.errors()).contains("is ambiguous");
      assertThat(result.exitStatus()).isEqualTo(3);
    }
    String afterCorrection = readTime();
    shard.execute("INSERT item VALUES (3)");
    shard.waitUntilSaved();
    assertThat(readEvents(new StartPoint.Time(Instant.parse(afterCorrection)))).hasSize(1);
  }

  @Test
  @RequiresTool({ExternalTool.MYSQL_SERVER, ExternalTool.FAKETIME})
  void timesThatMysqlsClockShowedTwiceAreRefused() throws Exception {
    shard.startCluster();
    shard.execute("INSERT item VALUES (1, 'one')");
    shard.waitUntilSaved();
    String beforeChange = readTime();
    primary.restart(
        "env", ExternalTool.FAKETIME_PRELOAD, "FAKETIME=-1h", "FAKETIME_DONT_FAKE_MONOTONIC=1");
    shard.execute("ALTER TABLE item DROP name");
    shard.waitUntilSaved();

    FollowedShard.waitUntil(() -> showTable(beforeChange).errors().contains("is ambiguous"));
    assertThat(shard.run("stream", "--from", beforeChange, "--until", "now").exitStatus())
        .isEqualTo(3);
  }

  @Test
  void streamFromATimeInHistoryIsCompleteWithAFastMysqlClock() throws Exception {
    shard.startCluster();
    long commitMicros = Instant.now().plusSeconds(3_600).toEpochMilli() * 1_000;
    shard.execute(
        "SET original_commit_timestamp = " + commitMicros,
        "ALTER TABLE item DROP name",
        "INSERT item VALUES (1)");
    shard.waitUntilSaved();

    Instant time =
        Pattern.compile("\\d{4}-\\d\\d-\\d\\dT[\\d:.]+Z")
            .matcher(shard.run("history", "--shard", "0", "--json").requireSuccess())
            .results()
            .map(match -> Instant.parse(match.group()))
            .max(Instant::compareTo)
            .orElseThrow();

    assertThat(time).isBefore(Instant.now());
    assertThat(shard.runForJson("stream", "--from", time.toString(), "--until", "now"))
        .map(event -> event.path("after").toString())
        .contains("{\"id\":1}");
  }

  @Test
  void timeAfterThePrimarysLastAnswerIsRefused() throws Exception {
    shard.startCluster();
    assertThat(showTable(Instant.now().toString()).requireSuccess()).contains("`name`");
    MysqlFaultTest.sendSignal("STOP", shard.mysql.getPrimary());
    try {
      assertThat(showTable(Instant.now().plusMillis(1).toString()).exitStatus()).isEqualTo(3);
    } finally {
      MysqlFaultTest.sendSignal("CONT", shard.mysql.getPrimary());
    }
  }

  @Test
  void pendingTimeIsTheReplicasLagUnderSteadyWrites() throws Exception {
    shard.startCluster();
    for (LocalMysql replica : shard.mysql.getReplicas()) {
      ReplicaSet.setDelay(replica, 6);
    }
    String initialGtids = shard.getStatus().savedGtids();
    AtomicInteger id = new AtomicInteger();
    FollowedShard.waitUntil(() -> {
      shard.execute("INSERT item VALUES (" + id.incrementAndGet() + ", '')");
      SourceStatus status = shard.getStatus();
      return !status.savedGtids().equals(initialGtids) && status.pendingMillis() >= 4_000;
    });

    ReplicaSet.setDelay(shard.mysql.getReplicas().getFirst(), 0);
    shard.waitUntilSaved();
    assertThat(shard.getStatus().pendingMillis()).isZero();
  }

  @Test
  void startBeforeTheFirstDefinitionsIsRefused() throws Exception {
    String time = readTime();
    StartPoint now = StartPoint.now();
    shard.execute("INSERT item VALUES (1, 'one')");
    shard.startCluster();

    try (ChangeStreamReader reader =
        ChangeStreamReader.open(
            shard.cluster, new ReaderOptions("early").from(now).untilNow(true))) {
      assertThatThrownBy(() -> countSnapshotRows(reader, "item"))
          .isInstanceOf(PositionPrunedException.class);
    }
    assertThat(shard.run("stream", "--from", time, "--until", "now").exitStatus()).isEqualTo(3);
    assertThat(showTable(time).exitStatus()).isEqualTo(3);
  }

  @Test
  void definitionWhileTheShardWasStoppedIsRefused() throws Exception {
    shard.startCluster();
    String followedTime = readTime();
    shard.execute(
        "INSERT item VALUES (1, 'one')",
        "SET binlog_format = STATEMENT",
        "INSERT item VALUES (2, 'two')",
        "ALTER TABLE item DROP name");
    shard.waitUntilStopped();
    String stoppedTime = readTime();
    assertThat(showTable(stoppedTime).exitStatus()).isEqualTo(3);

    shard.run("cluster", "resync", "--shard", "0").requireSuccess();

    assertThat(showTable(stoppedTime).exitStatus()).isEqualTo(3);
    assertThat(showTable(followedTime).requireSuccess()).contains("`name`");
    shard.waitUntilSaved();
    assertThat(showTable(readTime()).requireSuccess()).doesNotContain("`name`");
  }

  @Test
  void pendingTimeContinuesWithANewLeader() throws Exception {
    shard.startCluster();
    shard.executeOnReplicas("STOP REPLICA SQL_THREAD");
    long commitMicros = Instant.now().minusSeconds(3_600).toEpochMilli() * 1_000;
    shard.execute("SET original_commit_timestamp = " + commitMicros, "ALTER TABLE item DROP name");
    shard.run("cluster", "down").requireSuccess();
    shard.run("cluster", "up").requireSuccess();

    assertThat(shard.waitForStatus(status -> status.pendingDdl() != null).pendingMillis())
        .isBetween(3_500_000L, 4_500_000L);
  }

  @Test
  void definitionIsRefusedWhileOnlyTheFormerPrimaryIsFollowed() throws Exception {
    shard.startCluster();
    shard.run("cluster", "down").requireSuccess();
    primary.execute("SET GLOBAL super_read_only = ON");
    shard.mysql.waitForReplicas();
    shard.mysql.promote(replica);
    shard.execute("ALTER TABLE item DROP name");
    replica.kill();
    shard.run("cluster", "up").requireSuccess();
    shard.waitForStatus(
        status -> status.servers().stream().anyMatch(server -> server.role().equals("primary")));

    assertThat(showTable(readTime()).exitStatus()).isEqualTo(3);
  }

  /** Returns the events after {@code start} that are resume points. */
  private List<ChangeEvent> readEvents(StartPoint start) throws Exception {
    List<ChangeEvent> events = new ArrayList<>();
    try (ChangeStreamReader reader =
        ChangeStreamReader.open(
            shard.cluster, new ReaderOptions("times").from(start).untilNow(true))) {
      while (!reader.isFinished()) {
        events.addAll(reader.poll(Duration.ofSeconds(1)));
      }
    }
    events.removeIf(event -> StartPoint.findAfter(event) == null);
    return events;
  }

  private CommandResult showTable(String time) {
    return shard.run("schema", "show", "--table", "item", "--shard", "0", "--at", time);
  }

  /** Returns a millisecond that no earlier or later statement has. */
  private static String readTime() throws InterruptedException {
    Thread.sleep(2);
    Instant time = Instant.now();
    Thread.sleep(2);
    return time.truncatedTo(ChronoUnit.MILLIS).toString();
  }
}
