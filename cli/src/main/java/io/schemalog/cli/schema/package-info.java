/** The commands that change, inspect and prune schemas and their history. */
@NullMarked
package io.schemalog.cli.schema;

import org.jspecify.annotations.NullMarked;
