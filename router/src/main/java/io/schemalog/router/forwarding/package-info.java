/**
 * What a router knows about statements that MySQL executes: their kinds, their shards, and the
 * session state that travels with them. No I/O.
 */
@NullMarked
package io.schemalog.router.forwarding;

import org.jspecify.annotations.NullMarked;
