/** What rollouts depend on outside the router: the shards' primaries, the clock and the threads. */
@NullMarked
package io.schemalog.rollout.context;

import org.jspecify.annotations.NullMarked;
