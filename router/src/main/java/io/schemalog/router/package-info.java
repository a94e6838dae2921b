/**
 * Starts a router: its threads, its ports and the wiring between sessions, routing, the tracker and
 * rollouts.
 */
@NullMarked
package io.schemalog.router;

import org.jspecify.annotations.NullMarked;
