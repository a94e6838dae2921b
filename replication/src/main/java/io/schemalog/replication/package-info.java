/** The public API of a three-member replicated log. Knows no schema. */
@NullMarked
package io.schemalog.replication;

import org.jspecify.annotations.NullMarked;
