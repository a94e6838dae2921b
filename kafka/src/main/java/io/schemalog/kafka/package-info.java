/** The Kafka Connect source connector, which docs/kafka.md describes. */
@NullMarked
package io.schemalog.kafka;

import org.jspecify.annotations.NullMarked;
