/**
 * Schema changes on one shard, and rollouts over all of them. Runs on virtual threads, apart from
 * the query path.
 */
@NullMarked
package io.schemalog.rollout;

import org.jspecify.annotations.NullMarked;
