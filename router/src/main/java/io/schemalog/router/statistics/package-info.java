/**
 * Bounded statistics of the statements that a router's clients send, on either backend. Query loops
 * only append to batches, which one thread aggregates; see journal/statement-statistics.md.
 */
@NullMarked
package io.schemalog.router.statistics;

import org.jspecify.annotations.NullMarked;
