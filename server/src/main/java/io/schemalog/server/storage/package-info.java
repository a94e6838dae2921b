/**
 * Holds a shard's rows and secondary indexes in memory, and maintains them across schema changes.
 */
@NullMarked
package io.schemalog.server.storage;

import org.jspecify.annotations.NullMarked;
