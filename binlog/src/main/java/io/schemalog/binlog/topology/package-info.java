/** A shard's three MySQL servers: their settings, their roles and what each has executed. */
@NullMarked
package io.schemalog.binlog.topology;

import org.jspecify.annotations.NullMarked;
