/** The records of all rollouts, in shard 0's log. */
@NullMarked
package io.schemalog.rollout.store;

import org.jspecify.annotations.NullMarked;
