/** One server's memory budget. See docs/server.md. */
@NullMarked
package io.schemalog.agent.memory;

import org.jspecify.annotations.NullMarked;
