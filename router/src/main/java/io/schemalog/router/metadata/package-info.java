/**
 * Answers queries on {@code information_schema} from a snapshot of the router's views. A query is
 * translated token by token for an H2 database in a child process, which mirrors the snapshot.
 */
@NullMarked
package io.schemalog.router.metadata;

import org.jspecify.annotations.NullMarked;
