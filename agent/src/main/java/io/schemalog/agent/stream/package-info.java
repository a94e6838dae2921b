/** Serves change streams from the applied tail of the log, the retained log and row snapshots. */
@NullMarked
package io.schemalog.agent.stream;

import org.jspecify.annotations.NullMarked;
