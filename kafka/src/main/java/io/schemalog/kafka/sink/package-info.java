/** The types and defaults with which sinks create their columns. Uses no Kafka class. */
@NullMarked
package io.schemalog.kafka.sink;

import org.jspecify.annotations.NullMarked;
