package io.schemalog.replication.member;

import static io.schemalog.replication.ReplicatedLog.MEMBER_COUNT;

import io.schemalog.replication.ReplicationSettings;
import io.schemalog.replication.message.Generations;
import java.util.Objects;

/**
 * The identity and settings of a member.
 *
 * @param logId the same random number on all three members, and on no other log
 * @param member 0, 1 or 2
 * @param generations as configured; higher ones learned from the peers take precedence
 */
public record MemberConfig(
    long logId, int member, Generations generations, ReplicationSettings settings) {
  public MemberConfig {
    Objects.checkIndex(member, MEMBER_COUNT);
  }
}
