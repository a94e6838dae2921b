/** One shard's table versions, recorded against the log positions that made them. */
@NullMarked
package io.schemalog.catalog.history;

import org.jspecify.annotations.NullMarked;
