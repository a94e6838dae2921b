/**
 * What benchmark processes measure, the file that carries it, and the report that merges such
 * files.
 */
@NullMarked
package io.schemalog.workload.result;

import org.jspecify.annotations.NullMarked;
