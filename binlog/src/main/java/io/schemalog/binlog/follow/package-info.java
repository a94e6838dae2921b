/** The leader's thread that reads the primary's binary log and appends it to the shard's log. */
@NullMarked
package io.schemalog.binlog.follow;

import org.jspecify.annotations.NullMarked;
