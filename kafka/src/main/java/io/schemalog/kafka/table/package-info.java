/** What one shard's records have left in each table's sinks. Uses no Kafka class. */
@NullMarked
package io.schemalog.kafka.table;

import org.jspecify.annotations.NullMarked;
