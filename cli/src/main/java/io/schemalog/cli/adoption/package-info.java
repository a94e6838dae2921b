/** {@code cluster check}: what stands between existing MySQL shards and a cluster. */
@NullMarked
package io.schemalog.cli.adoption;

import org.jspecify.annotations.NullMarked;
