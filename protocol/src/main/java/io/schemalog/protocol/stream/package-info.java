/** Messages between change-stream readers and servers. */
@NullMarked
package io.schemalog.protocol.stream;

import org.jspecify.annotations.NullMarked;
