package io.schemalog.replication;

import java.util.List;

/**
 * The entries of one member's log that it or its primary may not have applied, committed or not.
 *
 * <p>They allow a <em>quorum read</em>, which needs no primary. Two members each read their applied
 * state after the read was issued, and each checks in the same event that no entry of its tail
 * affects the result. If their memberships and results are equal, the read is linearizable:
 *
 * <ul>
 *   <li>Neither has fenced the other, so no replacement of either has acknowledged an entry.
 *   <li>So one of the two holds every committed entry, and its result reflects them all.
 *   <li>The primary has applied all that the result reflects, so no later read shows less.
 * </ul>
 *
 * <p>Terms do not matter, so these reads continue during an election.
 *
 * @param membership identifies the generations of the three members that this one knows
 */
public record LogTail(long membership, List<LogEntry> entries) {}
