/** Applies migration files and dumps offline, as one MySQL session would. */
@NullMarked
package io.schemalog.sql.replay;

import org.jspecify.annotations.NullMarked;
