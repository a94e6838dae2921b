/** The {@code bench} and {@code demo} commands. */
@NullMarked
package io.schemalog.cli.bench;

import org.jspecify.annotations.NullMarked;
