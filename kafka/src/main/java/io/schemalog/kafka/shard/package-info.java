/** One shard's events and their offsets. Uses no Kafka class. */
@NullMarked
package io.schemalog.kafka.shard;

import org.jspecify.annotations.NullMarked;
