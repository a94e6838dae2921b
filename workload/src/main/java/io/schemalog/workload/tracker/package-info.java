/**
 * Benchmarks of the history and of notification alone: real publishers, subscribers and sockets, no
 * rows.
 */
@NullMarked
package io.schemalog.workload.tracker;

import org.jspecify.annotations.NullMarked;
