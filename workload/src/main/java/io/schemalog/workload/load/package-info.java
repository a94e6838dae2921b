/**
 * The open-loop load generator, which checks every answer and measures latency from the intended
 * send time.
 */
@NullMarked
package io.schemalog.workload.load;

import org.jspecify.annotations.NullMarked;
