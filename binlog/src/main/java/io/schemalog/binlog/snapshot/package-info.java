/** Consistent copies of the rows of a MySQL server. */
@NullMarked
package io.schemalog.binlog.snapshot;

import org.jspecify.annotations.NullMarked;
