/** Measures the CPU, memory and network bytes of one machine's nodes during a benchmark. */
@NullMarked
package io.schemalog.workload.monitor;

import org.jspecify.annotations.NullMarked;
