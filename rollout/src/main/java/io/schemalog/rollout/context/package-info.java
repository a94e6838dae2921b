/** What rollouts depend on outside the router: the shards' leaders, the clock and the threads. */
@NullMarked
package io.schemalog.rollout.context;

import org.jspecify.annotations.NullMarked;
