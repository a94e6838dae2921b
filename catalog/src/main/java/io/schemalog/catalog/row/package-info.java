/**
 * The positional row encoding, keys and shard hashes derived from it, and conversion across
 * versions.
 */
@NullMarked
package io.schemalog.catalog.row;

import org.jspecify.annotations.NullMarked;
