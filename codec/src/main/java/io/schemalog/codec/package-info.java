/** Bounded binary encoding shared by every file format and protocol. */
@NullMarked
package io.schemalog.codec;

import org.jspecify.annotations.NullMarked;
