package io.schemalog.replication;

import java.util.List;

/**
 * The entries of one member's log that it or its primary may not have applied, committed or not.
 *
 * <p>They allow a <em>quorum read</em>, which needs no primary. Two members each read their applied
 * state after the read was issued, and each checks in the same event that no entry of its tail
 * affects the result. If their terms and results are equal, the read is linearizable:
 *
 * <ul>
 *   <li>One of the two holds every committed entry, so its result reflects them all.
 *   <li>The primary has applied all that the result reflects, so no later read shows less.
 *   <li>A replacement acknowledges only in a term that the member it replaced never enters.
 * </ul>
 *
 * @param term the member's {@link ReplicatedLog#witnessTerm}
 */
public record LogTail(long term, List<LogEntry> entries) {}
