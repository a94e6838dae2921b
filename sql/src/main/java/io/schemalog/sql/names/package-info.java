/** Finds what the column names of a statement on MySQL refer to, to record or to replace them. */
@NullMarked
package io.schemalog.sql.names;

import org.jspecify.annotations.NullMarked;
