/** What is known of a MySQL shard: its executed transactions, and the way to query it. */
@NullMarked
package io.schemalog.binlog.source;

import org.jspecify.annotations.NullMarked;
