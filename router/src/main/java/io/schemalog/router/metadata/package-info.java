/**
 * Answers queries on {@code information_schema} from a snapshot of the router's views. A query is
 * translated token by token for an embedded H2 database, whose tables read the snapshot in place.
 */
@NullMarked
package io.schemalog.router.metadata;

import org.jspecify.annotations.NullMarked;
