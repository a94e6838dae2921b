/** Merges the replies of several MySQL shards into one, as they arrive and in bounded memory. */
@NullMarked
package io.schemalog.router.merge;

import org.jspecify.annotations.NullMarked;
