/** Plugs the stand-in database into a member of a shard. */
@NullMarked
package io.schemalog.server.backend;

import org.jspecify.annotations.NullMarked;
