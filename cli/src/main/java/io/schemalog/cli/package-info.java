/** The schemalog command: argument parsing, output and exit statuses. */
@NullMarked
package io.schemalog.cli;

import org.jspecify.annotations.NullMarked;
