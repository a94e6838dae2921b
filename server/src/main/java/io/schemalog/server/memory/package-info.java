/** One server's memory budget. See docs/server.md. */
@NullMarked
package io.schemalog.server.memory;

import org.jspecify.annotations.NullMarked;
