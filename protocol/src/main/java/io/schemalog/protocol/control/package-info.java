/** The requests with which routers and commands change a shard's schema and administer it. */
@NullMarked
package io.schemalog.protocol.control;

import org.jspecify.annotations.NullMarked;
