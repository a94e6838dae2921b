/**
 * A MySQL client that allocates nothing per row, so that generating load costs less than serving
 * it.
 */
@NullMarked
package io.schemalog.client;

import org.jspecify.annotations.NullMarked;
