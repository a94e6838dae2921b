/** Validates and logs schema changes on the primary. */
@NullMarked
package io.schemalog.server.control;

import org.jspecify.annotations.NullMarked;
