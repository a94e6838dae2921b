/** Connect records and schemas in the format of Debezium's MySQL connector. */
@NullMarked
package io.schemalog.kafka.record;

import org.jspecify.annotations.NullMarked;
