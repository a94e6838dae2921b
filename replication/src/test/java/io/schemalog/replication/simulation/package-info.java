/** Runs three real members on simulated threads, disks and network, determined by one seed. */
@NullMarked
package io.schemalog.replication.simulation;

import org.jspecify.annotations.NullMarked;
