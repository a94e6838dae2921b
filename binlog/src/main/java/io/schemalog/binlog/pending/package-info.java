/** The versions of tables that MySQL has executed and the shard has not saved yet. */
@NullMarked
package io.schemalog.binlog.pending;

import org.jspecify.annotations.NullMarked;
