/** Runs a cluster beside real MySQL processes, and checks it against their binary logs. */
@NullMarked
package io.schemalog.workload.mysql;

import org.jspecify.annotations.NullMarked;
