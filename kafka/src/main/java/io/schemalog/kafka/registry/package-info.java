/** Requests to a shard's leader, and the records that the connector keeps there. */
@NullMarked
package io.schemalog.kafka.registry;

import org.jspecify.annotations.NullMarked;
