/** The destinations, checkpoint file and progress reports of the {@code stream} command. */
@NullMarked
package io.schemalog.cli.stream;

import org.jspecify.annotations.NullMarked;
