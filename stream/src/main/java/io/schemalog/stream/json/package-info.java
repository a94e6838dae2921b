/** Writes change events as JSON lines in Debezium's envelope. */
@NullMarked
package io.schemalog.stream.json;

import org.jspecify.annotations.NullMarked;
