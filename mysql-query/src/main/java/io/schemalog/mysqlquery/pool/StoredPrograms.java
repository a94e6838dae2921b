package io.schemalog.mysqlquery.pool;

import io.schemalog.sql.routing.RoutineBody;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the triggers, views and routines that a statement can reach may do. Immutable.
 *
 * @param variables the user variables that they name, in lower case
 * @param earlyReadVariables those that a procedure may read before it assigns them, and the next
 * @param updatedVariables those whose first value they compute from the former one, as in {@code
 *     SET @n = IFNULL(@n, 0) + 1}. That is an integer if it was never set, and a DOUBLE after NULL.
 * @param connectionUse why they need a connection that no other session gets, or null
 * @param calledRoutines what the routines may do that the statement itself names
 * @param writesThroughView whether a function of one of the statement's views may write
 */
public record StoredPrograms(
    boolean isPresent,
    Set<String> variables,
    Set<String> earlyReadVariables,
    Set<String> updatedVariables,
    @Nullable String connectionUse,
    RoutineBody calledRoutines,
    boolean writesThroughView) {
  public static final StoredPrograms NONE =
      new StoredPrograms(false, Set.of(), Set.of(), Set.of(), null, RoutineBody.PURE, false);
}
