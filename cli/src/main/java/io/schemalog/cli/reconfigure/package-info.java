/** Changes the shards and the placement of a running cluster that follows MySQL. */
@NullMarked
package io.schemalog.cli.reconfigure;

import org.jspecify.annotations.NullMarked;
