/** Temporary MySQL shards, with the failover procedures that a cluster expects of its user. */
@NullMarked
package io.schemalog.workload.mysql;

import org.jspecify.annotations.NullMarked;
