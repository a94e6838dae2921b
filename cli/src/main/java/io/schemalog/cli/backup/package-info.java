/** The commands that copy a running cluster and restore the copy. */
@NullMarked
package io.schemalog.cli.backup;

import org.jspecify.annotations.NullMarked;
