package io.schemalog.router.routing;

import org.jspecify.annotations.Nullable;

/**
 * What a session's state means for one query.
 *
 * @param transaction null in autocommit
 * @param countFoundRows whether UPDATE reports the rows it matched rather than those it changed
 * @param shortCommandBytes the memory that a short statement holds until its reply; 0 for a long
 *     one
 */
public record QueryOptions(
    Target target,
    @Nullable Transaction transaction,
    boolean countFoundRows,
    long shortCommandBytes) {}
