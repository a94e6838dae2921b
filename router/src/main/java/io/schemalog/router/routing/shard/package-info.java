/** One loop's connections to each shard's servers, and the attempts of a call on them. */
@NullMarked
package io.schemalog.router.routing.shard;

import org.jspecify.annotations.NullMarked;
