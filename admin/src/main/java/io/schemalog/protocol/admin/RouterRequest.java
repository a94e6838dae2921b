package io.schemalog.protocol.admin;

import io.schemalog.codec.ByteReader;
import io.schemalog.codec.ByteWriter;
import io.schemalog.codec.Codec;
import io.schemalog.codec.TaggedCodec;
import io.schemalog.protocol.control.CopyMode;
import io.schemalog.protocol.rpc.RpcProtocol;
import io.schemalog.protocol.statistics.StatementQuery;
import io.schemalog.protocol.transport.Service;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request to a router. Any can get {@link RouterResponse.Failed}. */
public sealed interface RouterRequest {
  Codec<RouterRequest> CODEC =
      TaggedCodec.builder(RouterRequest.class)
          .add(1, GetStatus.class, (_, _) -> {}, _ -> new GetStatus())
          .add(2, StartRollout.class, StartRollout::encode, StartRollout::decode)
          .add(3, ListRollouts.class, (_, _) -> {}, _ -> new ListRollouts())
          .add(
              4,
              GetRollout.class,
              (request, writer) -> writer.writeString(request.id()),
              reader -> new GetRollout(reader.readString()))
          .add(
              5,
              PauseRollout.class,
              (request, writer) -> writer.writeString(request.id()),
              reader -> new PauseRollout(reader.readString()))
          .add(6, ResumeRollout.class, ResumeRollout::encode, ResumeRollout::decode)
          .add(
              7,
              CancelRollout.class,
              (request, writer) -> writer.writeString(request.id()),
              reader -> new CancelRollout(reader.readString()))
          .add(8, RevertRollout.class, RevertRollout::encode, RevertRollout::decode)
          .add(10, PreviewRevert.class, PreviewRevert::encode, PreviewRevert::decode)
          .add(11, CompleteRollout.class, CompleteRollout::encode, CompleteRollout::decode)
          .add(
              12,
              GetUsage.class,
              (request, writer) -> writer.writeList(request.subjects(), UsageSubject::encode),
              reader -> new GetUsage(reader.readList(UsageSubject::decode)))
          .add(
              20,
              GetStatements.class,
              (request, writer) -> request.query().encode(writer),
              reader -> new GetStatements(StatementQuery.decode(reader)))
          .add(21, GetShardTraffic.class, GetShardTraffic::encode, GetShardTraffic::decode)
          .add(
              76,
              CatchUp.class,
              (request, writer) -> {
                writer.writeVarInt(request.shard());
                writer.writeVarLong(request.schemaIndex());
              },
              reader -> new CatchUp(reader.readVarInt(), reader.readVarLong()))
          .add(75, UsageChecked.class, UsageChecked::encode, UsageChecked::decode)
          .add(
              100,
              InterruptQuery.class,
              (request, writer) -> {
                writer.writeLong(request.connectionId());
                writer.writeString(request.user());
              },
              reader -> new InterruptQuery(reader.readLong(), reader.readString()))
          .build();

  RpcProtocol<RouterRequest, RouterResponse> PROTOCOL =
      new RpcProtocol<>(Service.ROLLOUT, CODEC, RouterResponse.CODEC);

  /**
   * Gets {@link RouterResponse.Status}; requests about rollouts get {@link
   * RouterResponse.Rollouts}.
   */
  record GetStatus() implements RouterRequest {}

  /** Gets the {@link RouterResponse.Usage} that this router has recorded. */
  record GetUsage(List<UsageSubject> subjects) implements RouterRequest {}

  /** A request about the statements that this router has run. */
  sealed interface StatisticsRequest extends RouterRequest {}

  /** Gets {@link RouterResponse.Statements}. */
  record GetStatements(StatementQuery query) implements StatisticsRequest {}

  /**
   * Gets {@link RouterResponse.Traffic}, with an interval between each two successive ages.
   *
   * @param tables empty for all tables
   * @param agesMillis descending times before the request's arrival, so that no clocks are compared
   */
  record GetShardTraffic(List<String> tables, List<Long> agesMillis) implements StatisticsRequest {
    private void encode(ByteWriter writer) {
      writer.writeStrings(tables);
      writer.writeList(agesMillis, (age, _) -> writer.writeVarLong(age));
    }

    private static GetShardTraffic decode(ByteReader reader) {
      return new GetShardTraffic(reader.readStrings(), reader.readList(ByteReader::readVarLong));
    }
  }

  /**
   * Checks a script of DDL statements and, unless {@code dryRun}, starts or queues it.
   *
   * @param requestId creates at most one rollout, however many routers receive it. The other
   *     constructors choose a random one.
   * @param duration the time over which the shards are spread; zero changes all at once
   * @param pauseAfter the number of canary shards, or 0
   * @param keepOldNames whether renamed columns keep their old names until {@link CompleteRollout}
   * @param maxReplicaLag as in {@link RolloutPace}
   * @param shards the shards to change, or none for all
   * @param mayQueue false if the sender has made a check that waiting would outdate.
   * @param name if not null, a repetition with the same statements has no effect
   */
  record StartRollout(
      long requestId,
      String script,
      Duration duration,
      int pauseAfter,
      boolean allowBreaking,
      boolean dryRun,
      boolean keepOldNames,
      @Nullable Duration maxReplicaLag,
      List<Integer> shards,
      boolean mayQueue,
      @Nullable String name,
      CopyMode copyMode,
      boolean pausesOnHarm)
      implements RouterRequest {
    private static final SecureRandom REQUEST_IDS = new SecureRandom();

    public StartRollout(
        String script,
        Duration duration,
        int pauseAfter,
        boolean allowBreaking,
        boolean dryRun,
        boolean keepOldNames) {
      this(script, duration, pauseAfter, allowBreaking, dryRun, keepOldNames, null, List.of());
    }

    public StartRollout(
        String script,
        Duration duration,
        int pauseAfter,
        boolean allowBreaking,
        boolean dryRun,
        boolean keepOldNames,
        @Nullable Duration maxReplicaLag,
        List<Integer> shards) {
      this(
          REQUEST_IDS.nextLong(),
          script,
          duration,
          pauseAfter,
          allowBreaking,
          dryRun,
          keepOldNames,
          maxReplicaLag,
          shards,
          /* mayQueue= */ true,
          null,
          CopyMode.ONLINE,
          /* pausesOnHarm= */ true);
    }

    public StartRollout withQueueing(boolean isAllowed) {
      return withOptions(isAllowed, name, copyMode, pausesOnHarm);
    }

    public StartRollout withName(@Nullable String newName) {
      return withOptions(mayQueue, newName, copyMode, pausesOnHarm);
    }

    public StartRollout withCopyMode(CopyMode mode) {
      return withOptions(mayQueue, name, mode, pausesOnHarm);
    }

    public StartRollout withAutomaticPause(boolean isEnabled) {
      return withOptions(mayQueue, name, copyMode, isEnabled);
    }

    private StartRollout withOptions(
        boolean newMayQueue,
        @Nullable String newName,
        CopyMode newCopyMode,
        boolean newPausesOnHarm) {
      return new StartRollout(
          requestId,
          script,
          duration,
          pauseAfter,
          allowBreaking,
          dryRun,
          keepOldNames,
          maxReplicaLag,
          shards,
          newMayQueue,
          newName,
          newCopyMode,
          newPausesOnHarm);
    }

    private void encode(ByteWriter writer) {
      writer.writeLong(requestId);
      writer.writeString(script);
      writer.writeVarLong(duration.toMillis());
      writer.writeVarInt(pauseAfter);
      writer.writeBoolean(allowBreaking);
      writer.writeBoolean(dryRun);
      writer.writeBoolean(keepOldNames);
      RolloutPace.encodeOptional(maxReplicaLag, writer);
      writer.writeList(shards, (shard, _) -> writer.writeVarInt(shard));
      writer.writeBoolean(mayQueue);
      writer.writeNullableString(name);
      copyMode.encode(writer);
      writer.writeBoolean(pausesOnHarm);
    }

    private static StartRollout decode(ByteReader reader) {
      return new StartRollout(
          reader.readLong(),
          reader.readString(),
          Duration.ofMillis(reader.readVarLong()),
          reader.readVarInt(),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.readBoolean(),
          RolloutPace.decodeOptional(reader),
          reader.readList(ByteReader::readVarInt),
          reader.readBoolean(),
          reader.readNullableString(),
          CopyMode.decode(reader),
          reader.readBoolean());
    }
  }

  /** Gets the unfinished rollouts and the most recent finished ones, oldest first. */
  record ListRollouts() implements RouterRequest {}

  /** Gets no rollouts, once the router's view of {@code shard} has that saved change. */
  record CatchUp(int shard, long schemaIndex) implements RouterRequest {}

  record GetRollout(String id) implements RouterRequest {}

  /** A KILL QUERY that another router got; see {@link RouterResponse.Interruption}. */
  record InterruptQuery(long connectionId, String user) implements RouterRequest {}

  /** Answered once no further shard can save the change. */
  record PauseRollout(String id) implements RouterRequest {}

  /**
   * Also replaces those parts of the {@link RolloutPace} that are not null.
   *
   * @param observedEpoch the rollout's epoch when the command was given, so that a later pause
   *     invalidates it; 0 if that is unknown
   */
  record ResumeRollout(
      String id,
      @Nullable Duration duration,
      @Nullable Duration maxReplicaLag,
      @Nullable CopyMode copyMode,
      @Nullable Boolean pausesOnHarm,
      long observedEpoch)
      implements RouterRequest {
    public ResumeRollout(String id, @Nullable Duration duration, @Nullable Duration maxReplicaLag) {
      this(id, duration, maxReplicaLag, null, null, 0);
    }

    private void encode(ByteWriter writer) {
      writer.writeString(id);
      RolloutPace.encodeOptional(duration, writer);
      RolloutPace.encodeOptional(maxReplicaLag, writer);
      writer.writeNullable(copyMode, CopyMode::encode);
      writer.writeNullable(pausesOnHarm, (value, _) -> writer.writeBoolean(value));
      writer.writeVarLong(observedEpoch);
    }

    private static ResumeRollout decode(ByteReader reader) {
      return new ResumeRollout(
          reader.readString(),
          RolloutPace.decodeOptional(reader),
          RolloutPace.decodeOptional(reader),
          reader.readNullable(CopyMode::decode),
          reader.readNullable(ByteReader::readBoolean),
          reader.readVarLong());
    }
  }

  /** Answered once no further shard can save the change. */
  record CancelRollout(String id) implements RouterRequest {}

  /** Gets notes on what {@link RevertRollout} would do, or its refusal. Changes nothing. */
  record PreviewRevert(String id, boolean allowBreaking, CopyMode copyMode)
      implements RouterRequest {
    private void encode(ByteWriter writer) {
      writer.writeString(id);
      writer.writeBoolean(allowBreaking);
      copyMode.encode(writer);
    }

    private static PreviewRevert decode(ByteReader reader) {
      return new PreviewRevert(reader.readString(), reader.readBoolean(), CopyMode.decode(reader));
    }
  }

  /**
   * Gets a new rollout that removes the old names which rollout {@code id} has kept.
   *
   * @param mayQueue as in {@link StartRollout}
   */
  record CompleteRollout(String id, boolean dryRun, boolean mayQueue) implements RouterRequest {
    public CompleteRollout(String id, boolean dryRun) {
      this(id, dryRun, /* mayQueue= */ true);
    }

    private void encode(ByteWriter writer) {
      writer.writeString(id);
      writer.writeBoolean(dryRun);
      writer.writeBoolean(mayQueue);
    }

    private static CompleteRollout decode(ByteReader reader) {
      return new CompleteRollout(reader.readString(), reader.readBoolean(), reader.readBoolean());
    }
  }

  /**
   * Cancels the rollout, and gets a new one that undoes what it has saved.
   *
   * @param allowBreaking whether it may discard or round stored values
   * @param observedEpoch as in {@link ResumeRollout}
   */
  record RevertRollout(
      String id, Duration duration, boolean allowBreaking, CopyMode copyMode, long observedEpoch)
      implements RouterRequest {
    public RevertRollout(String id, Duration duration, boolean allowBreaking) {
      this(id, duration, allowBreaking, CopyMode.ONLINE, 0);
    }

    private void encode(ByteWriter writer) {
      writer.writeString(id);
      writer.writeVarLong(duration.toMillis());
      writer.writeBoolean(allowBreaking);
      copyMode.encode(writer);
      writer.writeVarLong(observedEpoch);
    }

    private static RevertRollout decode(ByteReader reader) {
      return new RevertRollout(
          reader.readString(),
          Duration.ofMillis(reader.readVarLong()),
          reader.readBoolean(),
          CopyMode.decode(reader),
          reader.readVarLong());
    }
  }

  /**
   * A {@code command} whose sender has found {@code requirement} met. A rollout that it creates
   * stores the requirement, and is resumed only by such a request.
   */
  record UsageChecked(UsageRequirement requirement, RouterRequest command)
      implements RouterRequest {
    private void encode(ByteWriter writer) {
      requirement.encode(writer);
      CODEC.encode(command, writer);
    }

    private static UsageChecked decode(ByteReader reader) {
      return new UsageChecked(UsageRequirement.decode(reader), CODEC.decode(reader));
    }
  }
}
