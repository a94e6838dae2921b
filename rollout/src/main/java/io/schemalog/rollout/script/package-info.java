/**
 * A rollout's statements: parsing and checking them, and applying or reverting them on one shard.
 */
@NullMarked
package io.schemalog.rollout.script;

import org.jspecify.annotations.NullMarked;
