/** The payloads of the replicated log's entries. See docs/server-formats.md. */
@NullMarked
package io.schemalog.server.log;

import org.jspecify.annotations.NullMarked;
