/**
 * The stand-in database server: its entry point, and the wiring of its services to the shard's log.
 */
@NullMarked
package io.schemalog.server;

import org.jspecify.annotations.NullMarked;
