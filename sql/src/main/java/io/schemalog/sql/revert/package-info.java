/** Plans the changes that undo a rollout on one shard, and keep every later change. */
@NullMarked
package io.schemalog.sql.revert;

import org.jspecify.annotations.NullMarked;
