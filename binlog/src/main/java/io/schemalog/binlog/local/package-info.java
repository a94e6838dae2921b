/** Temporary mysqld processes, for the demo and for tests. */
@NullMarked
package io.schemalog.binlog.local;

import org.jspecify.annotations.NullMarked;
