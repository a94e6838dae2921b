/** Runs routers' statements: the query guard, linearizable reads, writes and transactions. */
@NullMarked
package io.schemalog.server.query;

import org.jspecify.annotations.NullMarked;
