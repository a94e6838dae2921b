/**
 * Carries each shard's saved schema changes from its servers to the routers. It has no sockets,
 * threads or clock of its own: everything runs on the event loop that it is given.
 */
@NullMarked
package io.schemalog.tracker;

import org.jspecify.annotations.NullMarked;
