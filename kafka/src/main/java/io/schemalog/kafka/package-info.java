/** A Kafka Connect source connector, whose records have Debezium's shape. */
@NullMarked
package io.schemalog.kafka;

import org.jspecify.annotations.NullMarked;
