/**
 * Runs plans over a table's rows. It changes nothing itself: a write yields the row changes that
 * the server then logs. No I/O, threads or clock.
 */
@NullMarked
package io.schemalog.server.execution;

import org.jspecify.annotations.NullMarked;
