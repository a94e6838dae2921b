/** The payloads of the replicated log's entries. See docs/server-formats.md. */
@NullMarked
package io.schemalog.agent.log;

import org.jspecify.annotations.NullMarked;
