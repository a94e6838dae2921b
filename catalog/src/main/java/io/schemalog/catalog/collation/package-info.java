/** MySQL's collations: string order, index keys and shard keys, from frozen weight tables. */
@NullMarked
package io.schemalog.catalog.collation;

import org.jspecify.annotations.NullMarked;
