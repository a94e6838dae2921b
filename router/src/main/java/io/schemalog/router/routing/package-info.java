/**
 * Runs queries on shards: plans against the view, chooses a server, and replans, retries or refuses
 * as the guard and failovers require. One event loop owns all the state of one {@link
 * io.schemalog.router.routing.QueryRouter}.
 */
@NullMarked
package io.schemalog.router.routing;

import org.jspecify.annotations.NullMarked;
