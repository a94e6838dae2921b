/**
 * What the statements of both backends share: the shards of one event loop, transactions and view
 * refreshes. That loop owns all the state of one {@link io.schemalog.router.routing.QueryRouter}.
 */
@NullMarked
package io.schemalog.router.routing;

import org.jspecify.annotations.NullMarked;
