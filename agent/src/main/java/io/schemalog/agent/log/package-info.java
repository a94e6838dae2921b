/** The payloads of the replicated log's entries. See agent/FORMAT.md. */
@NullMarked
package io.schemalog.agent.log;

import org.jspecify.annotations.NullMarked;
