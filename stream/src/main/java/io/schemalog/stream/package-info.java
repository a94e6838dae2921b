/**
 * The library for change-stream consumers. Start at {@link io.schemalog.stream.ChangeStreamReader}.
 */
@NullMarked
package io.schemalog.stream;

import org.jspecify.annotations.NullMarked;
