/** Positional row changes, encoded alike in the replicated log and in change streams. */
@NullMarked
package io.schemalog.protocol.change;

import org.jspecify.annotations.NullMarked;
