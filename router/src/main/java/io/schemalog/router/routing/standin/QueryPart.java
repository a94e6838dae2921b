package io.schemalog.router.routing.standin;

import io.schemalog.catalog.TableDefinition;
import io.schemalog.router.routing.TableStates;
import io.schemalog.router.routing.TableUses;
import io.schemalog.sql.query.Query;
import org.jspecify.annotations.Nullable;

/**
 * What one shard runs for a statement.
 *
 * @param routedWith the definition that chose the shard, or null if the session's target did
 * @param partial whether the rows will be merged with those of other shards
 * @param reservation shared by all parts of the statement
 * @param tableUses the definitions that its own must agree with, or null if there are none
 */
record QueryPart(
    Query query,
    @Nullable TableDefinition routedWith,
    boolean partial,
    boolean countFoundRows,
    long shortCommandBytes,
    ResultReservation reservation,
    @Nullable TableUses tableUses,
    TableStates tableStates) {}
