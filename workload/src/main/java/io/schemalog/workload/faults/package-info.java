/**
 * Runs of real processes under load, schema changes and faults, whose recorded history is checked:
 * the demo and the fault harness.
 */
@NullMarked
package io.schemalog.workload.faults;

import org.jspecify.annotations.NullMarked;
