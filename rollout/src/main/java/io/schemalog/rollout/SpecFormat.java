package io.schemalog.rollout;

import io.schemalog.codec.ByteReader;
import io.schemalog.protocol.admin.UsageRequirement;
import io.schemalog.sql.ddl.DdlResolver;
import io.schemalog.sql.ddl.syntax.DdlStatement;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The stored form of a {@link RolloutSpec}.
 *
 * <p>A router before release 0.4.1 takes over any rollout, and omits the checks on each shard and
 * of {@code resume}. So the fields that it reads have a placeholder, which resolves on no shard,
 * for each statement that needs those checks. That router can still queue behind the rollout, pause
 * it and cancel it. The real statements are in a trailer, which it ignores. It would plan a revert
 * with its own rules, so it sees one as a rollout of the placeholder.
 */
final class SpecFormat {
  /** The error of an earlier router quotes the table name. */
  private static final String PLACEHOLDER = "TRUNCATE `needs a 0.4.1 router`";

  private SpecFormat() {}

  static byte[] encodeSpec(RolloutPlan plan) {
    RolloutSpec spec = plan.spec();
    Set<RolloutSpec.Statement> checked =
        plan.scriptsByShard().firstEntry().getValue().steps().stream()
            .filter(step ->
                spec.usageRequirement() != null || (!spec.allowBreaking() && canChangeValues(step)))
            .map(ParsedScript.Step::statement)
            .collect(Collectors.toSet());
    List<String> trailer = new ArrayList<>();
    RolloutSpec masked =
        spec.mapStatements(statement -> {
          if (!checked.contains(statement) && !statement.sql().equals(PLACEHOLDER)) {
            return statement.sql();
          }
          trailer.add(statement.sql());
          return PLACEHOLDER;
        });
    return RolloutRecords.encode(writer -> {
      if (spec.revertedId() == null) {
        masked.encode(writer);
      } else {
        spec.withAction(
                RolloutSpec.Origin.COMMAND,
                null,
                List.of(new RolloutSpec.Statement(0, PLACEHOLDER)))
            .encode(writer);
      }
      // The random suffix tells this creation from another router's with the same statements.
      writer.writeString(UUID.randomUUID().toString());
      writer.writeStrings(trailer);
      writer.writeNullable(spec.usageRequirement(), UsageRequirement::encode);
      if (spec.revertedId() != null) {
        writer.writeString(spec.revertedId());
      }
    });
  }

  static RolloutSpec decodeSpec(ByteReader reader, int formatVersion) {
    RolloutSpec masked = RolloutSpec.decode(reader, formatVersion);
    if (formatVersion == 1 || reader.remaining() == 0) {
      return masked;
    }
    var _ = reader.readString();
    if (reader.remaining() == 0) {
      return masked;
    }
    Iterator<String> trailer = reader.readStrings().iterator();
    UsageRequirement requirement = reader.readNullable(UsageRequirement::decode);
    if (reader.remaining() > 0) {
      return masked
          .withAction(RolloutSpec.Origin.REVERT, reader.readString(), List.of())
          .withUsageRequirement(requirement);
    }
    return masked
        .mapStatements(
            statement -> statement.sql().equals(PLACEHOLDER) ? trailer.next() : statement.sql())
        .withUsageRequirement(requirement);
  }

  /** MySQL can recompute generated columns in any ALTER TABLE. */
  private static boolean canChangeValues(ParsedScript.Step step) {
    return MysqlPreconditions.needsDefinitionLock(step)
        || (step.resolver() instanceof DdlResolver ddl
            && ddl.isForMysql()
            && ddl.getStatement() instanceof DdlStatement.AlterTable);
  }
}
